package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// openTerminal returns the two ends of a new pseudoterminal.
func openTerminal(t *testing.T) (controller, terminal *os.File) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	failOnError(t, err)
	t.Cleanup(func() { _ = controller.Close() })
	failOnError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	failOnError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	failOnError(t, err)
	return controller, terminal
}

func TestImportOnTerminalAsksForTotals(t *testing.T) {
	startTestCluster(t, 5)
	path := writeImportFile(t, "account,balance\nalice,10\nbob,20\n")
	for _, test := range []struct {
		answer                      string
		importExitCode, getExitCode int
	}{{"\n", exitUsage, exitRejected}, {"no\n", exitUsage, exitRejected}, {"\x04", exitUsage, exitRejected}, {"y\n", exitSuccess, exitSuccess}} {
		controller, terminal := openTerminal(t)
		exitCodes := make(chan int)
		go func() {
			exitCode := Run(t.Context(), []string{"import", path}, terminal, io.Discard, terminal)
			_ = terminal.Close() // ends the read below if the command has not asked
			exitCodes <- exitCode
		}()
		question, _ := bufio.NewReader(controller).ReadString('?')
		requireSubstring(t, question, "2 rows with the sum 30")
		_, err := controller.WriteString(test.answer)
		if exitCode := <-exitCodes; err != nil || exitCode != test.importExitCode {
			t.Errorf("the answer %q gave the exit code %d and the error %v, expected %d", test.answer, exitCode, err, test.importExitCode)
		}
		runCommand(t, test.getExitCode, "get", "bob")
	}
}

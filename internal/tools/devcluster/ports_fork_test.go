package devcluster

import (
	"os/exec"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestAddressStaysFreeWhileChildrenAreForked(t *testing.T) {
	basePort, reservation, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	var children errgroup.Group
	isDone := make(chan struct{})
	children.Go(func() (err error) {
		defer close(isDone)
		for count := 0; count < 200 && err == nil; count++ {
			err = exec.Command("true").Run()
		}
		return err
	})
	for isForking := true; isForking && err == nil; {
		select {
		case <-isDone:
			isForking = false
		default:
			err = checkAddress(formatAddress(basePort))
		}
	}
	if childErr := children.Wait(); err != nil || childErr != nil {
		t.Errorf("the check returned %v and the children %v, expected no error", err, childErr)
	}
}

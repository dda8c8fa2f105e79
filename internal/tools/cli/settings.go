package cli

import (
	"flag"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/peterbourgon/ff/v3"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/internal/network/security"
)

// loadUnsetFlags sets the flags that the command line omitted from WQKV_* environment
// variables, and then from the configuration file that options name, if any.
func loadUnsetFlags(flags *pflag.FlagSet, options ...ff.Option) error {
	// ff accepts only the standard library's flag set, so the flags are mirrored in one.
	mirror := flag.NewFlagSet("", flag.ContinueOnError)
	flags.VisitAll(func(original *pflag.Flag) {
		if original.Changed {
			mirror.Func(original.Name, "", func(string) error { return nil })
		} else {
			mirror.Var(original.Value, original.Name, "")
		}
	})
	if err := ff.Parse(mirror, nil, append(options, ff.WithEnvVarPrefix("WQKV"))...); err != nil {
		return usageError{err}
	}
	return nil
}

func addTLSFlags(flags *pflag.FlagSet, files *security.Files) {
	flags.StringVar(&files.CA, "tls-ca", "", "`file` of the cluster's CA certificate")
	flags.StringVar(&files.Certificate, "tls-cert", "", "`file` of the certificate to present")
	flags.StringVar(&files.Key, "tls-key", "", "`file` of that certificate's private key")
}

// switchValue is a flag that is on or off.
type switchValue bool

func (v *switchValue) Type() string { return "on|off" }

func (v *switchValue) String() string {
	if *v {
		return "on"
	}
	return "off"
}

func (v *switchValue) Set(text string) error {
	switch text {
	case "on", "true":
		*v = true
	case "off", "false":
		*v = false
	default:
		return fmt.Errorf("value is %q, expected on or off", text)
	}
	return nil
}

// timeoutValue is a positive duration, or "off" for zero.
type timeoutValue time.Duration

func (v *timeoutValue) Type() string { return "duration|off" }

func (v *timeoutValue) String() string {
	if *v == 0 {
		return "off"
	}
	return time.Duration(*v).String()
}

func (v *timeoutValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if text != "off" && (err != nil || duration <= 0) {
		return fmt.Errorf("value is %q, expected a positive duration such as 5s, or off", text)
	}
	*v = timeoutValue(duration)
	return nil
}

// sizeValue is a byte count with an optional unit, such as 4GiB.
type sizeValue int64

func (v *sizeValue) Type() string { return "size" }

// String is exact, because `dev` passes it to its nodes.
func (v *sizeValue) String() string {
	if *v == 0 || *v%humanize.MiByte != 0 {
		return fmt.Sprint(int64(*v))
	}
	return fmt.Sprint(int64(*v)/humanize.MiByte, "MiB")
}

func (v *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, so it would read 1,5GiB as 15GiB.
	if err != nil || int64(size) < 0 || strings.Contains(text, ",") {
		return fmt.Errorf("value is %q, expected a size such as 512MiB or 1.5GiB", text)
	}
	*v = sizeValue(size)
	return nil
}

package main

import "fmt"

// reportPartialEffect returns the failure of a command that has already changed something. The result does not wrap
// err, whose exit code may promise that nothing happened.
func reportPartialEffect(err error, format string, arguments ...any) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s; %s", fmt.Sprintf(format, arguments...), err.Error())
}

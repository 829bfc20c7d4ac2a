package input

import (
	"errors"
	"strconv"
)

// DecimalFlag is a flag.Value for an integer in base 10. Those of package flag take a leading zero for octal.
type DecimalFlag int

func (f *DecimalFlag) String() string { return strconv.Itoa(int(*f)) }

// Set implements flag.Value.
func (f *DecimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return errors.New("expected a decimal integer from 0 to 2147483647")
	}
	*f = DecimalFlag(value)
	return nil
}

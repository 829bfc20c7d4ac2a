package cli

// occurredFlag dates a report of a crew's work.
type occurredFlag struct {
	At timeValue `placeholder:"TIME" help:"For the history: when the work was done, as 'YYYY-MM-DD HH:MM' or RFC 3339."`
}

// getOccurredUnixMS returns the time of the flag, or 0.
func (f *occurredFlag) getOccurredUnixMS() int64 {
	if f.At.value.IsZero() {
		return 0
	}
	return f.At.value.UnixMilli()
}

//go:build !planted

package planted

// IsActive reports whether bug is enabled, which it never is in this build.
func IsActive(Bug) bool { return false }

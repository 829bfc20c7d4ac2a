//go:build !counts

package term

const forcesCounts = false

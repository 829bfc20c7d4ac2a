//go:build counts

package term

const forcesCounts = true

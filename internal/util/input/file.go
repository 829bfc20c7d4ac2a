package input

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/tidwall/jsonc"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes limits the size of an input file. A network of 1,000,000 switches
// takes about 500 MB.
const MaxFileBytes = 2000 << 20

// ReadFile returns the contents of path. Every failure is an *Error.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, convertPathError(path, err)
	}
	defer file.Close()
	var data bytes.Buffer
	if info, err := file.Stat(); err == nil && info.Size() <= MaxFileBytes {
		data.Grow(int(info.Size()) + bytes.MinRead)
	}
	if _, err := data.ReadFrom(io.LimitReader(file, MaxFileBytes+1)); err != nil {
		return nil, convertPathError(path, err)
	}
	if data.Len() > MaxFileBytes {
		return nil, Errorf(path, "file exceeds the size limit of %d MiB", MaxFileBytes>>20)
	}
	return data.Bytes(), nil
}

// convertPathError keeps only the cause of err, since an Error names the file itself.
func convertPathError(path string, err error) error {
	return Errorf(path, "%v", cmp.Or(errors.Unwrap(err), err))
}

// DecodeText returns data as UTF-8 without a byte-order mark.
func DecodeText(name string, data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, Errorf(name, "%v", err)
	}
	return text, nil
}

// NormalizeKeyword removes the letter case and the outer spaces of an enumerated value.
func NormalizeKeyword(value string) string { return strings.ToLower(strings.TrimSpace(value)) }

// NormalizeJSON returns data as UTF-8 with comments and trailing commas
// replaced by spaces, so that line numbers are preserved.
func NormalizeJSON(name string, data []byte) ([]byte, error) {
	text, err := DecodeText(name, data)
	if err != nil {
		return nil, err
	}
	return jsonc.ToJSONInPlace(text), nil
}

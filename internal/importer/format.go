package importer

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// inspectedByteCount is the start of a file by which its format is recognized.
const inspectedByteCount = 1 << 16

// unsupportedFormats describes the other formats in which users hold their networks.
var unsupportedFormats = []struct {
	name       string
	extensions []string
	content    *regexp.Regexp
}{
	{"a CIM or other XML file", []string{".xml", ".rdf", ".xiidm"}, regexp.MustCompile(`^\s*<(\?xml|rdf:RDF)`)},
	{"a GridLAB-D model", []string{".glm"}, nil},
	{"a PSS/E case", []string{".raw", ".rawx", ".sav"}, nil},
	{"a PowerFactory export", []string{".dgs", ".pfd"}, nil},
	{"a binary MATLAB file", []string{".mat"}, nil},
	{"a spreadsheet", []string{".xlsx", ".xls", ".csv"}, nil},
	{"a Python pickle", []string{".p", ".pkl", ".pickle"}, nil},
}

// DetectUnsupportedFormat names the file's format if it is a known one that Import cannot read, or returns "".
func DetectUnsupportedFormat(name string, data []byte) string {
	for _, format := range unsupportedFormats {
		if slices.Contains(format.extensions, strings.ToLower(filepath.Ext(name))) ||
			format.content != nil && format.content.Match(data[:min(len(data), inspectedByteCount)]) {
			return format.name
		}
	}
	return ""
}

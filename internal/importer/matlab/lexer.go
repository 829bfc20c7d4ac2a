package matlab

import (
	"regexp"
	"strings"
)

type tokenKind uint8

const (
	endToken tokenKind = iota
	numberToken
	nameToken
	stringToken
	// symbolToken is an operator, a bracket, a separator or "\n".
	symbolToken
)

type token struct {
	kind tokenKind
	text string
	line int
	// Inside brackets, spaces decide whether "-" is binary or starts an element.
	spaceBefore, spaceAfter bool
}

var (
	numberPattern = regexp.MustCompile(`^(\d+\.\d+|\d+\.?|\.\d+)([eE][+-]?\d+)?`)
	namePattern   = regexp.MustCompile(`^[A-Za-z]\w*(\.[A-Za-z]\w*)*`)
	stringPattern = regexp.MustCompile(`^('([^'\n]|'')*'|"[^"\n]*")`)
	symbolPattern = regexp.MustCompile(`^(?s)(\.[*/^]|.)`)
	lineEndings   = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")
)

// lexer yields tokens on demand, without comments and line continuations.
type lexer struct {
	rest  string
	line  int
	token token
}

func newLexer(source string) *lexer {
	l := &lexer{rest: "\n" + lineEndings.Replace(source)}
	l.advance()
	return l
}

func (l *lexer) advance() {
	length := len(l.rest)
	l.skipSpace()
	next := token{line: l.line, spaceBefore: len(l.rest) < length}
	for kind, pattern := range []*regexp.Regexp{numberToken: numberPattern, nameToken: namePattern, stringToken: stringPattern, symbolToken: symbolPattern} {
		if pattern != nil && next.text == "" && l.rest != "" {
			next.kind, next.text = tokenKind(kind), pattern.FindString(l.rest)
		}
	}
	l.rest = l.rest[len(next.text):]
	next.spaceAfter = strings.HasPrefix(l.rest, " ") || strings.HasPrefix(l.rest, "\t")
	if l.token = next; next.text == "\n" {
		l.line++
		l.skipBlockComments()
	}
}

func (l *lexer) skipSpace() {
	for {
		l.rest = strings.TrimLeft(l.rest, " \t")
		switch {
		case strings.HasPrefix(l.rest, "%"), strings.HasPrefix(l.rest, "#"):
			comment, _, _ := strings.Cut(l.rest, "\n")
			l.rest = l.rest[len(comment):]
		case strings.HasPrefix(l.rest, "..."):
			_, l.rest, _ = strings.Cut(l.rest, "\n")
			l.line++
		default:
			return
		}
	}
}

// skipBlockComments runs at the start of a line. "%{" and "%}" stand alone on theirs, and nest.
func (l *lexer) skipBlockComments() {
	for depth := 0; l.rest != ""; l.line++ {
		line, after, _ := strings.Cut(l.rest, "\n")
		switch marker := strings.TrimSpace(line); {
		case marker == "%{":
			depth++
		case depth == 0:
			return
		case marker == "%}":
			depth--
		}
		l.rest = after
	}
}

package dss

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// parameter is `name=value`, or a value alone. The name is in lower case, and the value has no quotes.
type parameter struct{ name, value string }

const (
	openingQuotes = `([{"'`
	closingQuotes = `)]}"'`
	spaces        = " \t\r\f\x1a\x00"
)

func isComment(text string) bool {
	return strings.HasPrefix(text, "!") || strings.HasPrefix(text, "//")
}

// cutToken returns the first token of text, which starts with no space. A quote that is not closed ends with the line.
func cutToken(text string) (token, rest string) {
	if text == "" {
		return "", ""
	}
	if quote := strings.IndexByte(openingQuotes, text[0]); quote >= 0 {
		token, rest, _ = strings.Cut(text[1:], closingQuotes[quote:quote+1])
		return strings.Trim(token, spaces), strings.TrimLeft(rest, spaces)
	}
	end := 0
	for end < len(text) && strings.IndexByte(spaces+",=", text[end]) < 0 && !isComment(text[end:]) {
		end++
	}
	return text[:end], strings.TrimLeft(text[end:], spaces)
}

// splitParameters returns the parameters of one line, up to a comment.
func splitParameters(line string) (parameters []parameter) {
	for rest := strings.TrimLeft(line, spaces); rest != "" && !isComment(rest); {
		var p parameter
		if p.value, rest = cutToken(rest); strings.HasPrefix(rest, "=") {
			p.name = strings.ToLower(p.value)
			p.value, rest = cutToken(strings.TrimLeft(rest[1:], spaces))
		}
		parameters, rest = append(parameters, p), strings.TrimLeft(strings.TrimPrefix(rest, ","), spaces)
	}
	return parameters
}

// SplitArray returns the elements of an array. It reads the rows of a matrix as one array.
func SplitArray(value string) (elements []string) {
	for _, p := range splitParameters(strings.NewReplacer("|", " ", "\n", " ").Replace(value)) {
		if p.value != "" {
			elements = append(elements, p.value)
		}
	}
	return elements
}

var unaryOperators = map[string]func(float64) float64{
	"sqr": func(x float64) float64 { return x * x }, "inv": func(x float64) float64 { return 1 / x },
	"sqrt": math.Sqrt, "ln": math.Log, "exp": math.Exp, "log10": math.Log10,
	"sin":  func(x float64) float64 { return math.Sin(x * math.Pi / 180) },
	"cos":  func(x float64) float64 { return math.Cos(x * math.Pi / 180) },
	"tan":  func(x float64) float64 { return math.Tan(x * math.Pi / 180) },
	"asin": func(x float64) float64 { return math.Asin(x) * 180 / math.Pi },
	"acos": func(x float64) float64 { return math.Acos(x) * 180 / math.Pi },
	"atan": func(x float64) float64 { return math.Atan(x) * 180 / math.Pi },
}

var binaryOperators = map[string]func(x, y float64) float64{
	"+": func(x, y float64) float64 { return x + y }, "-": func(x, y float64) float64 { return x - y },
	"*": func(x, y float64) float64 { return x * y }, "/": func(x, y float64) float64 { return x / y },
	"^": math.Pow, "atan2": func(y, x float64) float64 { return math.Atan2(y, x) * 180 / math.Pi },
}

// ParseNumber evaluates a number, or an expression in reverse Polish notation.
func ParseNumber(text string) (float64, error) {
	stack := make([]float64, 0, 4)
	for token := range strings.FieldsSeq(strings.ReplaceAll(strings.ToLower(text), ",", " ")) {
		top := len(stack) - 1
		if number, err := strconv.ParseFloat(token, 64); err == nil {
			stack = append(stack, number)
		} else if token == "pi" {
			stack = append(stack, math.Pi)
		} else if operator := unaryOperators[token]; operator != nil && top >= 0 {
			stack[top] = operator(stack[top])
		} else if operator := binaryOperators[token]; operator != nil && top >= 1 {
			stack = append(stack[:top-1], operator(stack[top-1], stack[top]))
		} else if token == "swap" && top >= 1 {
			stack[top-1], stack[top] = stack[top], stack[top-1]
		} else {
			stack = nil
			break
		}
	}
	if len(stack) != 1 || math.IsNaN(stack[0]) || math.IsInf(stack[0], 0) {
		return 0, fmt.Errorf("is %.80q, expected a number", text)
	}
	return stack[0], nil
}

// ResolveAbbreviation returns the index of word in names, or else of the first name that starts with it, or -1.
func ResolveAbbreviation(names []string, word string) int {
	first := -1
	for index, name := range names {
		if name == word {
			return index
		}
		if first < 0 && word != "" && strings.HasPrefix(name, word) {
			first = index
		}
	}
	return first
}

// Package matlab evaluates the subset of MATLAB that data files use:
// assignments of numeric matrices, indexing and element-wise arithmetic. Any
// other statement is an error, because skipping one could change the units.
package matlab

import (
	"fmt"
	"maps"
	"slices"
)

const (
	maxNestingDepth = 64
	// maxCellCount bounds the cells that one script may compute, and so its time and memory.
	maxCellCount = 20_000_000
)

// Matrix is a numeric value. Strings and cell arrays evaluate to an empty one.
type Matrix struct {
	RowCount, ColumnCount int
	// Cells is in row-major order.
	Cells []float64
}

// newScalar returns a 1 by 1 matrix.
func newScalar(value float64) Matrix { return Matrix{1, 1, []float64{value}} }

// Row returns the cells of the row with this zero-based index.
func (m Matrix) Row(index int) []float64 {
	return m.Cells[index*m.ColumnCount : (index+1)*m.ColumnCount]
}

// Script is the result of an evaluation.
type Script struct {
	// Outputs names the results in the `function` line, if there is one.
	Outputs []string
	// Variables holds struct fields under dotted names, such as "mpc.bus".
	Variables map[string]Matrix
}

// Library lists the functions without arguments that a script may call, with their results.
type Library map[string][]Constant

// Constant is one result of a library function.
type Constant struct {
	Name  string
	Value float64
}

// scriptError unwinds the recursive descent; Evaluate recovers it.
type scriptError struct{ error }

type interpreter struct {
	*lexer
	script    Script
	library   Library
	depth     int
	cellCount int
	// inBrackets is set while spaces separate elements.
	inBrackets bool
	// endValue is the value of `end` in a subscript.
	endValue int
}

// Evaluate runs source. The statement `define_constants` defines every constant of library.
func Evaluate(source string, library Library) (script *Script, err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case scriptError:
			script, err = nil, failure.error
		default:
			panic(failure)
		}
	}()
	p := &interpreter{lexer: newLexer(source), library: library, script: Script{Variables: maps.Clone(builtinConstants)}}
	for p.token.kind != endToken && p.token.text != "return" && p.token.text != "end" && p.token.text != "endfunction" {
		if !p.acceptSeparator() {
			p.executeStatement()
		}
	}
	return &p.script, nil
}

func (p *interpreter) fail(format string, arguments ...any) {
	panic(scriptError{fmt.Errorf("line %d: %s", p.token.line, fmt.Sprintf(format, arguments...))})
}

func (p *interpreter) failExpecting(expected string) {
	if p.token.kind == endToken {
		p.fail("expected %s, found the end of the file", expected)
	}
	p.fail("expected %s, found %.40q", expected, p.token.text)
}

func (p *interpreter) acceptSymbol(symbols ...string) bool {
	if p.token.kind != symbolToken || !slices.Contains(symbols, p.token.text) {
		return false
	}
	p.advance()
	return true
}

func (p *interpreter) acceptSeparator() bool { return p.acceptSymbol(";", ",", "\n") }

func (p *interpreter) requireSymbol(symbol string) {
	if !p.acceptSymbol(symbol) {
		p.failExpecting(fmt.Sprintf("%q", symbol))
	}
}

func (p *interpreter) requireName() string {
	name := p.token
	if name.kind != nameToken {
		p.failExpecting("a name")
	}
	p.advance()
	return name.text
}

func (p *interpreter) chargeCells(count int) {
	if p.cellCount += count; count < 0 || p.cellCount > maxCellCount {
		p.fail("the file computes more than the limit of %d cells", maxCellCount)
	}
}

func (p *interpreter) allocateMatrix(rowCount, columnCount int) Matrix {
	p.chargeCells(rowCount * columnCount)
	return Matrix{rowCount, columnCount, make([]float64, rowCount*columnCount)}
}

func (p *interpreter) executeStatement() {
	if p.acceptSymbol("[") {
		p.assignConstants()
		return
	}
	switch name := p.requireName(); {
	case name == "function":
		p.parseFunctionLine()
	case name == "define_constants":
		for _, constants := range p.library {
			for _, constant := range constants {
				p.script.Variables[constant.Name] = newScalar(constant.Value)
			}
		}
	case p.acceptSymbol("="):
		value := p.parseExpression()
		p.chargeCells(len(value.Cells))
		value.Cells = slices.Clone(value.Cells)
		p.script.Variables[name] = value
	case p.token.text == "(" && p.script.Variables[name].Cells != nil:
		p.assignCells(p.script.Variables[name])
	default:
		p.fail("unsupported statement %.40q: only assignments are evaluated", name)
	}
	if p.token.kind != endToken && !p.acceptSeparator() {
		p.failExpecting("the end of the statement")
	}
}

// parseFunctionLine records the names before the line's equals sign.
func (p *interpreter) parseFunctionLine() {
	var names []string
	for ; p.token.kind != endToken && p.token.text != "\n"; p.advance() {
		if p.token.kind == nameToken {
			names = append(names, p.token.text)
		} else if p.token.text == "=" {
			p.script.Outputs = slices.Clip(names)
		}
	}
}

// assignConstants evaluates `[A, B] = function` after its opening bracket.
func (p *interpreter) assignConstants() {
	var names []string
	for !p.acceptSymbol("]") {
		if p.acceptSymbol("~") {
			names = append(names, "~")
		} else if !p.acceptSymbol(",", "\n") {
			names = append(names, p.requireName())
		}
	}
	p.requireSymbol("=")
	function := p.requireName()
	if p.acceptSymbol("(") {
		p.requireSymbol(")")
	}
	if len(p.library[function]) < len(names) {
		p.fail("function %.40q is unknown or has fewer than %d results", function, len(names))
	}
	for index, name := range names {
		p.script.Variables[name] = newScalar(p.library[function][index].Value)
	}
}

// assignCells evaluates `(rows, columns) = value`.
func (p *interpreter) assignCells(target Matrix) {
	rows, columns := p.parseSubscripts(target)
	p.requireSymbol("=")
	value := p.parseExpression()
	if len(value.Cells) != 1 && len(value.Cells) != len(rows)*len(columns) {
		p.fail("cannot assign %d by %d cells to %d by %d", value.RowCount, value.ColumnCount, len(rows), len(columns))
	}
	p.chargeCells(len(rows) * len(columns))
	cells := slices.Clone(value.Cells)
	for rowOffset, row := range rows {
		for columnOffset, column := range columns {
			target.Row(row)[column] = cells[(rowOffset*len(columns)+columnOffset)%len(cells)]
		}
	}
}

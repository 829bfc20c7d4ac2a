package matlab

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

var builtinConstants = map[string]Matrix{
	"pi": newScalar(math.Pi), "Inf": newScalar(math.Inf(1)), "inf": newScalar(math.Inf(1)),
	"NaN": newScalar(math.NaN()), "nan": newScalar(math.NaN()), "true": newScalar(1), "false": newScalar(0),
}

var builtinFunctions = map[string]func(float64) float64{
	"sqrt": math.Sqrt, "abs": math.Abs, "exp": math.Exp, "log": math.Log, "round": math.Round,
	"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
}

var binaryOperators = map[string]func(a, b float64) float64{
	"+": func(a, b float64) float64 { return a + b },
	"-": func(a, b float64) float64 { return a - b },
	"*": func(a, b float64) float64 { return a * b },
	"/": func(a, b float64) float64 { return a / b },
	"^": math.Pow,
}

// parseExpression parses a sum, or a range `low:high`.
func (p *interpreter) parseExpression() Matrix {
	low := p.parseSum()
	if !p.acceptSymbol(":") {
		return low
	}
	high := p.parseSum()
	if len(low.Cells) != 1 || len(high.Cells) != 1 || !(math.Abs(high.Cells[0]-low.Cells[0]) < maxCellCount) {
		p.fail("a range needs two finite scalars less than %d apart", maxCellCount)
	}
	result := p.allocateMatrix(1, max(0, int(math.Floor(high.Cells[0]-low.Cells[0]))+1))
	for index := range result.Cells {
		result.Cells[index] = low.Cells[0] + float64(index)
	}
	return result
}

func (p *interpreter) parseSum() Matrix {
	left := p.parseProduct()
	for {
		operator := p.token
		startsElement := p.inBrackets && operator.spaceBefore && !operator.spaceAfter
		if startsElement || !p.acceptSymbol("+", "-") {
			return left
		}
		left = p.applyOperator(operator.text, left, p.parseProduct())
	}
}

func (p *interpreter) parseProduct() Matrix {
	left := p.parseSigned(p.parsePower)
	for operator := p.token.text; p.acceptSymbol("*", "/", ".*", "./"); operator = p.token.text {
		left = p.applyOperator(operator, left, p.parseSigned(p.parsePower))
	}
	return left
}

func (p *interpreter) parsePower() Matrix {
	left := p.parsePrimary()
	for operator := p.token.text; p.acceptSymbol("^", ".^"); operator = p.token.text {
		left = p.applyOperator(operator, left, p.parseSigned(p.parsePrimary))
	}
	return left
}

func (p *interpreter) parseSigned(parseOperand func() Matrix) Matrix {
	isNegative := false
	for sign := p.token.text; p.acceptSymbol("+", "-"); sign = p.token.text {
		isNegative = isNegative != (sign == "-")
	}
	if isNegative {
		return p.applyOperator("-", newScalar(0), parseOperand())
	}
	return parseOperand()
}

// applyOperator accepts the matrix operators *, / and ^ only where they are element-wise.
func (p *interpreter) applyOperator(operator string, left, right Matrix) Matrix {
	isLeftScalar, isRightScalar := len(left.Cells) == 1, len(right.Cells) == 1
	isValid := isLeftScalar || isRightScalar
	switch operator {
	case "*":
	case "/":
		isValid = isRightScalar
	case "^":
		isValid = isLeftScalar && isRightScalar
	default:
		isValid = isValid || left.RowCount == right.RowCount && left.ColumnCount == right.ColumnCount
	}
	if !isValid {
		p.fail("operator %q is unsupported between %d by %d and %d by %d cells", operator, left.RowCount, left.ColumnCount, right.RowCount, right.ColumnCount)
	}
	shape := left
	if isLeftScalar {
		shape = right
	}
	result, apply := p.allocateMatrix(shape.RowCount, shape.ColumnCount), binaryOperators[strings.TrimPrefix(operator, ".")]
	for index := range result.Cells {
		result.Cells[index] = apply(left.Cells[index%len(left.Cells)], right.Cells[index%len(right.Cells)])
	}
	return result
}

func (p *interpreter) parsePrimary() Matrix {
	if p.depth++; p.depth > maxNestingDepth {
		p.fail("nesting exceeds the limit of %d", maxNestingDepth)
	}
	defer func(inBrackets bool) { p.depth, p.inBrackets = p.depth-1, inBrackets }(p.inBrackets)
	switch first := p.token; {
	case first.kind == numberToken:
		value, err := strconv.ParseFloat(first.text, 64)
		if err != nil {
			p.fail("number %.40q is out of range", first.text)
		}
		p.advance()
		return newScalar(value)
	case first.kind == stringToken:
		p.advance()
		return Matrix{}
	case first.kind == nameToken:
		return p.parseReference()
	case p.acceptSymbol("["):
		return p.parseMatrix()
	case p.acceptSymbol("{"):
		for !p.acceptSymbol("}") {
			if p.token.kind == endToken {
				p.failExpecting(`"}"`)
			}
			p.advance()
		}
		return Matrix{}
	case first.text != "(":
		p.failExpecting("a value")
	}
	return p.parseParenthesized()
}

func (p *interpreter) parseParenthesized() Matrix {
	p.requireSymbol("(")
	p.inBrackets = false
	value := p.parseExpression()
	p.requireSymbol(")")
	return value
}

func (p *interpreter) parseReference() Matrix {
	name := p.token.text
	value, isVariable := p.script.Variables[name]
	function, isFunction := builtinFunctions[name]
	if name == "end" {
		value = newScalar(float64(p.endValue))
	} else if !isVariable && !isFunction {
		p.fail("unknown variable or function %.40q", name)
	}
	p.advance()
	if isFunction && !isVariable {
		argument := p.parseParenthesized()
		result := p.allocateMatrix(argument.RowCount, argument.ColumnCount)
		for index, cell := range argument.Cells {
			result.Cells[index] = function(cell)
		}
		return result
	}
	if p.token.text != "(" || p.inBrackets && p.token.spaceBefore {
		return value
	}
	p.inBrackets = false
	rows, columns := p.parseSubscripts(value)
	result := p.allocateMatrix(len(rows), len(columns))
	for rowOffset, row := range rows {
		for columnOffset, column := range columns {
			result.Row(rowOffset)[columnOffset] = value.Row(row)[column]
		}
	}
	return result
}

// parseSubscripts parses `(rows, columns)` and returns zero-based indexes.
func (p *interpreter) parseSubscripts(target Matrix) (rows, columns []int) {
	p.requireSymbol("(")
	rows = p.parseSubscript(target.RowCount)
	p.requireSymbol(",")
	columns = p.parseSubscript(target.ColumnCount)
	p.requireSymbol(")")
	return rows, columns
}

func (p *interpreter) parseSubscript(length int) []int {
	var indexes []int
	if p.acceptSymbol(":") {
		p.chargeCells(length)
		for index := range length {
			indexes = append(indexes, index)
		}
		return indexes
	}
	defer func(outer int) { p.endValue = outer }(p.endValue)
	p.endValue = length
	for _, cell := range p.parseExpression().Cells {
		if cell != math.Trunc(cell) || cell < 1 || cell > float64(length) {
			p.fail("subscript is %g, expected an integer from 1 to %d", cell, length)
		}
		indexes = append(indexes, int(cell)-1)
	}
	return indexes
}

// parseMatrix parses the rows after an opening bracket.
func (p *interpreter) parseMatrix() Matrix {
	p.inBrackets = true
	var result Matrix
	for {
		if p.token.kind == symbolToken && slices.Contains([]string{";", "\n", "]"}, p.token.text) {
			if length := len(result.Cells) - result.RowCount*result.ColumnCount; length > 0 {
				if result.RowCount > 0 && length != result.ColumnCount {
					p.fail("row %d has %d columns, but the rows above have %d", result.RowCount+1, length, result.ColumnCount)
				}
				result.RowCount, result.ColumnCount = result.RowCount+1, length
			}
		}
		if p.acceptSymbol("]") {
			return result
		}
		if !p.acceptSeparator() {
			element := p.parseExpression()
			if element.RowCount > 1 {
				p.fail("concatenation of matrices is unsupported")
			}
			p.chargeCells(len(element.Cells))
			result.Cells = append(result.Cells, element.Cells...)
		}
	}
}

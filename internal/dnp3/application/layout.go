package application

// The object groups that need their own handling.
const (
	groupControl          = 12
	groupCommonTime       = 51
	groupClass            = 60
	groupIndications      = 80
	groupOctetString      = 110
	groupOctetStringEvent = 111
)

// The sizes of an absolute time, and of one that is relative to the preceding common time.
const (
	absoluteTimeSize = 6
	relativeTimeSize = 2
)

// ObjectType is a group and a variation.
type ObjectType struct{ Group, Variation uint8 }

// layout describes the encoding of one object: flags, then a number, then a time, each optional.
type layout struct {
	kind              Kind
	isEvent, hasFlags bool
	// packedBits is the width of a state that shares its byte with others, or 0.
	packedBits           int
	numberSize, timeSize int
	isFloat              bool
}

var layouts = buildLayouts()

func buildLayouts() map[ObjectType]layout {
	var (
		flags   = layout{hasFlags: true}
		bits32  = layout{hasFlags: true, numberSize: 4}
		bits16  = layout{hasFlags: true, numberSize: 2}
		single  = layout{hasFlags: true, numberSize: 4, isFloat: true}
		double  = layout{hasFlags: true, numberSize: 8, isFloat: true}
		plain32 = layout{numberSize: 4}
		plain16 = layout{numberSize: 2}
	)
	addTime := func(l layout) layout {
		l.timeSize = absoluteTimeSize
		return l
	}
	type variations = map[uint8]layout
	stateEvents := variations{1: flags, 2: addTime(flags), 3: {hasFlags: true, timeSize: relativeTimeSize}}
	counterEvents := variations{1: bits32, 2: bits16, 5: addTime(bits32), 6: addTime(bits16)}
	analogEvents := variations{
		1: bits32, 2: bits16, 3: addTime(bits32), 4: addTime(bits16),
		5: single, 6: double, 7: addTime(single), 8: addTime(double),
	}
	table := map[ObjectType]layout{}
	addGroup := func(group uint8, kind Kind, isEvent bool, members variations) {
		for variation, l := range members {
			l.kind, l.isEvent = kind, isEvent
			table[ObjectType{group, variation}] = l
		}
	}
	addGroup(1, Binary, false, variations{1: {packedBits: 1}, 2: flags})
	addGroup(2, Binary, true, stateEvents)
	addGroup(3, DoubleBit, false, variations{1: {packedBits: 2}, 2: flags})
	addGroup(4, DoubleBit, true, stateEvents)
	addGroup(10, BinaryOutput, false, variations{1: {packedBits: 1}, 2: flags})
	addGroup(11, BinaryOutput, true, variations{1: flags, 2: addTime(flags)})
	addGroup(20, Counter, false, variations{1: bits32, 2: bits16, 5: plain32, 6: plain16})
	addGroup(22, Counter, true, counterEvents)
	addGroup(30, Analog, false, variations{1: bits32, 2: bits16, 3: plain32, 4: plain16, 5: single, 6: double})
	addGroup(32, Analog, true, analogEvents)
	addGroup(groupIndications, Indication, false, variations{1: {packedBits: 1}})

	// An object has no length field, so even one that is dropped needs its size.
	addGroup(13, kindIgnored, true, variations{1: flags, 2: addTime(flags)})
	addGroup(21, kindIgnored, false, counterEvents)
	addGroup(21, kindIgnored, false, variations{9: plain32, 10: plain16})
	addGroup(23, kindIgnored, true, counterEvents)
	addGroup(31, kindIgnored, false, variations{
		1: bits32, 2: bits16, 3: addTime(bits32), 4: addTime(bits16), 5: plain32, 6: plain16, 7: single, 8: double,
	})
	addGroup(34, kindIgnored, false, variations{1: plain16, 2: plain32, 3: plain32})
	addGroup(40, kindIgnored, false, variations{1: bits32, 2: bits16, 3: single, 4: double})
	for _, group := range []uint8{33, 42, 43} {
		addGroup(group, kindIgnored, true, analogEvents)
	}
	addGroup(50, kindIgnored, false, variations{
		1: addTime(layout{}), 2: addTime(plain32), 3: addTime(layout{}), 4: addTime(bits32),
	})
	addGroup(groupCommonTime, kindIgnored, false, variations{1: addTime(layout{}), 2: addTime(layout{})})
	addGroup(52, kindIgnored, false, variations{1: plain16, 2: plain16})
	addGroup(102, kindIgnored, false, variations{1: flags})
	// A security statistic has flags, an association of 2 bytes and a count of 4.
	statistic := layout{hasFlags: true, numberSize: 6}
	addGroup(121, kindIgnored, false, variations{1: statistic})
	addGroup(122, kindIgnored, true, variations{1: statistic, 2: addTime(statistic)})
	return table
}

// getStateShift returns the position of the state within the flags, or 8 if the kind has a separate number.
func getStateShift(kind Kind) int {
	switch kind {
	case Binary, BinaryOutput:
		return 7
	case DoubleBit:
		return 6
	}
	return 8
}

package application

import "math"

// The qualifiers of a list with a count and an index prefix of 8 bits each, or of 16.
const (
	qualifierList8  = 0x10 | rangeCount8
	qualifierList16 = 0x20 | rangeCount16
)

// RestartPoint is the indication that a master clears after an outstation's restart.
var RestartPoint = Point{Indication, 7}

// GetClassType returns the object type that requests class 0 (static values) or an event class from 1 to 3.
func GetClassType(class uint8) ObjectType { return ObjectType{groupClass, class + 1} }

// EncodeClasses returns the headers that request all data of the given classes, in that order.
func EncodeClasses(classes ...uint8) (objects []byte) {
	for _, class := range classes {
		objects = append(objects, groupClass, GetClassType(class).Variation, rangeAll)
	}
	return objects
}

// timedEventTypes has the event of each kind with an absolute time, and a number that keeps its fraction.
var timedEventTypes = map[Kind]ObjectType{Binary: {2, 2}, DoubleBit: {4, 2}, BinaryOutput: {11, 2}, Analog: {32, 7}}

// EncodeTimedEvents returns the headers that request all events of kinds with their times, whatever variation the
// device would send for a class.
func EncodeTimedEvents(kinds ...Kind) (objects []byte) {
	for _, kind := range kinds {
		objects = append(objects, timedEventTypes[kind].Group, timedEventTypes[kind].Variation, rangeAll)
	}
	return objects
}

// EncodeRestartReset returns the object that clears DeviceRestart.
func EncodeRestartReset() []byte {
	return []byte{groupIndications, 1, rangeBounds8, byte(RestartPoint.Index), byte(RestartPoint.Index), 0}
}

// EncodeControl returns the object of one control.
func EncodeControl(c Control) []byte {
	objects := []byte{groupControl, 1, qualifierList8, 1, byte(c.Index)}
	if c.Index > math.MaxUint8 {
		objects = appendUint([]byte{groupControl, 1, qualifierList16, 1, 0}, uint64(c.Index), 2)
	}
	objects = append(objects, byte(c.Code), c.Count)
	return append(appendUint(appendUint(objects, uint64(c.OnMS), 4), uint64(c.OffMS), 4), byte(c.Status))
}

// The object types in which AppendValue encodes each kind.
var (
	staticTypes = map[Kind]ObjectType{
		Binary: {1, 2}, DoubleBit: {3, 2}, BinaryOutput: {10, 2}, Counter: {20, 1}, Analog: {30, 1},
	}
	eventTypes = map[Kind]ObjectType{
		Binary: {2, 2}, DoubleBit: {4, 2}, BinaryOutput: {11, 2}, Counter: {22, 5}, Analog: {32, 3},
	}
)

// AppendValue appends value with a header of its own. A number takes 32 bits, and an event has its absolute time.
func AppendValue(objects []byte, value Value) []byte {
	index, objectType := uint64(value.Index), staticTypes[value.Kind]
	if value.IsEvent {
		objectType = eventTypes[value.Kind]
		objects = append(objects, objectType.Group, objectType.Variation, qualifierList16, 1, 0)
	} else {
		objects = appendUint(append(objects, objectType.Group, objectType.Variation, rangeBounds16), index, 2)
	}
	l, number := layouts[objectType], uint64(int64(math.Round(value.Number)))
	objects = append(appendUint(objects, index, 2), byte(value.Quality)|byte(number<<getStateShift(value.Kind)))
	return appendUint(appendUint(objects, number, l.numberSize), value.TimeMS, l.timeSize)
}

package supervisor

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

// Refuse returns a refusal that names no leader.
func Refuse(code fenmarkv1.Refusal_Code, format string, arguments ...any) *fenmarkv1.Refusal {
	return &fenmarkv1.Refusal{Code: code, Reason: fmt.Sprintf(format, arguments...), Leader: -1}
}

func refuseInvalid(format string, arguments ...any) *fenmarkv1.Refusal {
	return Refuse(fenmarkv1.Refusal_CODE_INVALID, format, arguments...)
}

func refuseUnsafe(next *fenmarkv1.NextAction, format string, arguments ...any) *fenmarkv1.Refusal {
	refusal := Refuse(fenmarkv1.Refusal_CODE_UNSAFE, format, arguments...)
	refusal.NextAction = next
	return refusal
}

// findElement resolves the id of a bus, switch, feeder or substation.
func findElement[Index ~int32](byID map[string]Index, kind, id string) (Index, *fenmarkv1.Refusal) {
	index, ok := byID[id]
	if !ok {
		return grid.None, Refuse(fenmarkv1.Refusal_CODE_NOT_FOUND, "no %s has the id %.256q", kind, id)
	}
	return index, nil
}

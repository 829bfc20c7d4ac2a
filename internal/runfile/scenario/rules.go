package scenario

// eventRule says which fields an event takes besides at_s, after and type.
type eventRule struct {
	// required lists field names; "a|b" requires exactly one of a and b.
	required []string
	optional []string
	// keywords lists the values of a field. The first is the default of an optional one.
	keywords map[string][]string
}

const controllerTargets = "switches|substation"

var (
	positions         = []string{PositionOpen, PositionClosed}
	uplinkDirections  = map[string][]string{"direction": {DirectionBoth, DirectionUp, DirectionDown}}
	replicaDirections = map[string][]string{"direction": {DirectionBoth, DirectionOut, DirectionIn}}
	diskStates        = map[string][]string{"disk": {DiskKept, DiskEmpty, DiskOld, DiskCorrupt, DiskTorn}}
)

var eventRules = map[string]eventRule{
	Fault:            {required: []string{"bus"}, optional: []string{"clears_after", "for_s"}},
	Repair:           {required: []string{"bus"}},
	Tag:              {required: []string{"bus"}, optional: []string{"kind", "for_s"}},
	SourceLoss:       {required: []string{"sources|substation"}, optional: []string{"for_s"}},
	ProtectionFail:   {required: []string{"switches"}, optional: []string{"for_s"}},
	RadioDown:        {required: []string{controllerTargets}, optional: []string{"for_s"}},
	UplinkDown:       {[]string{controllerTargets}, []string{"direction", "for_s"}, uplinkDirections},
	RadioDelay:       {[]string{controllerTargets, "delay_s"}, []string{"direction", "for_s"}, uplinkDirections},
	RadioReplay:      {required: []string{controllerTargets, "delay_s"}, optional: []string{"for_s"}},
	ControllerKill:   {[]string{controllerTargets}, []string{"disk", "for_s"}, diskStates},
	ControllerPause:  {required: []string{controllerTargets}, optional: []string{"for_s"}},
	SwitchStuck:      {required: []string{"switches"}, optional: []string{"for_s"}},
	SwitchLocal:      {required: []string{"switches"}, optional: []string{"for_s"}},
	ManualSwitch:     {required: []string{"switches", "position"}, keywords: map[string][]string{"position": positions}},
	IndicatorFail:    {[]string{"switches", "mode"}, []string{"for_s"}, map[string][]string{"mode": {ModeMiss, ModeFalse}}},
	ReplicaKill:      {[]string{"replicas"}, []string{"disk", "for_s"}, diskStates},
	ReplicaPause:     {required: []string{"replicas"}, optional: []string{"clock_stopped", "for_s"}},
	ReplicaPartition: {[]string{"replicas"}, []string{"direction", "for_s"}, replicaDirections},
	ReplicaFieldDown: {[]string{"replicas"}, []string{"direction", "loss", "for_s"}, replicaDirections},
	ReplicaDiskSlow:  {required: []string{"replicas", "sync_ms"}, optional: []string{"for_s"}},
	ReplicaDelay:     {required: []string{"replicas", "delay_s"}, optional: []string{"for_s"}},
	ReplicaDiskFull:  {required: []string{"replicas"}, optional: []string{"for_s"}},
	ClockSkew:        {required: []string{"replicas|switches"}, optional: []string{"drift_ppm", "jump_s", "for_s"}},
	CabinetReplace:   {required: []string{controllerTargets}},
	ModelEdit:        {[]string{"bus|switches", "mode"}, []string{"for_s"}, map[string][]string{"mode": {ModeLateral, ModeSplit, ModeRemoveTie}}},
	LoadChange:       {required: []string{"bus|feeder", "factor"}, optional: []string{"for_s"}},
	Operator:         {}, // see actionRules
}

// actionRules replaces eventRules for an Operator event.
var actionRules = map[string]eventRule{
	ActionSetMode: {
		[]string{"mode"}, []string{"feeder", "substation"},
		map[string][]string{"mode": {"automatic", "advisory", "supply_only", "disabled"}},
	},
	ActionStopClosing:    {},
	ActionResumeClosing:  {},
	ActionFollowAdvice:   {},
	ActionOperateSwitch:  {required: []string{"switches", "position"}, keywords: map[string][]string{"position": positions}},
	ActionTagSwitch:      {required: []string{"switches"}, optional: []string{"for_s"}},
	ActionApprovePlan:    {optional: []string{"feeder"}},
	ActionRejectPlan:     {optional: []string{"feeder"}},
	ActionAbortPlan:      {optional: []string{"feeder"}},
	ActionProbeSegment:   {required: []string{"bus"}},
	ActionReleaseHold:    {required: []string{"bus"}},
	ActionReportRepair:   {required: []string{"bus"}},
	ActionReturnToNormal: {required: []string{"bus|feeder"}},
	ActionSetForecast:    {optional: []string{"factor"}},
	ActionSetAllowance:   {optional: []string{"sources", "kw"}},
	ActionSetProbing:     {[]string{"mode"}, []string{"feeder"}, map[string][]string{"mode": {ModeOn, ModeOff}}},
	ActionOpenOrder: {
		[]string{"switches", "position"}, []string{"for_s"}, map[string][]string{"position": positions},
	},
	ActionMarkSwitch: {
		required: []string{"switches", "mode"},
		keywords: map[string][]string{"mode": {"indicator_bad", "indicator_good", "fixed", "open", "closed"}},
	},
}

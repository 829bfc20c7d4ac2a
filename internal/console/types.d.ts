// The JSON form of the API messages that the console reads. A 64-bit integer is a string.

type Mode = "MODE_AUTOMATIC" | "MODE_ADVISORY" | "MODE_SUPPLY_ONLY" | "MODE_DISABLED";
type Position = "POSITION_UNKNOWN" | "POSITION_OPEN" | "POSITION_CLOSED";
type Priority = "PRIORITY_UNSPECIFIED" | "PRIORITY_HIGH" | "PRIORITY_MEDIUM" | "PRIORITY_LOW";

interface Session { caller: string; role: string; network: string; substations: string[]; feederCount: number; switchCount: number; customerCount: string; modelDigest: string }
interface ClusterView {
  replica: number; replicaCount: number; leader: number; term: string; serving: boolean; viewAgeMs: number;
  reachableReplicas: number[]; recovering: boolean; diskFull: boolean;
  replicas: {
    reachable: boolean; syncMs: number; problems: string[]; site: string; votesOnly: boolean; removed: boolean;
    learner: boolean;
  }[];
}
interface Overview {
  cluster: ClusterView; version: string; unixMs: string; mode: Mode; closingStopped: boolean; customersOut: number; kwOut: number;
  incidentCount: number; faultCount: number; customersUnknown: number; customersInferred: number;
  tagCount: number; modelDigest: string; substations: AreaSummary[]; alarms: Alarm[]; alarmCount: number; trunkFaultCount: number; trend: Trend;
}
interface AreaSummary {
  id: string; customersOut: number; incidentCount: number; tagCount: number; offNormalCount: number; silentCount: number;
  mode: Mode; priority: Priority; restrictedFeederCount: number; faultCount: number; customersUnknown: number; heldSwitchCount: number;
}
interface Trend { startUnixMs: string; intervalMs: number; customersOut: number[] }
interface Alarm {
  trunkFault: boolean; incidentAlarmCount: number;
  id: string; priority: Priority; kind: string; text: string; substation: string; feeder: string; incident: string; customers: number; sinceUnixMs: string;
  danger: boolean; segment: string; switch: string; nextAction?: NextAction; repair?: Repair;
}
interface Repair { rank: number; restoredCustomers: number; restoredKw: number; restoredWeight: number; pairedSegment: string;
  waitingCustomers: number; obstacles: { cause: string; text: string }[] }
interface NextAction { kind: string; text: string; bus: string; switch: string; feeder: string; substation: string; id: string; version: string; holder: string; moreBuses: string[]; needsInspection: boolean;
  needsFinding: boolean; source: string }
interface Order {
  id: string; holder: string; reason: string; dueUnixMs: string; overdue: boolean; segments: string[]; feeders: string[];
  steps: { switch: string; position: Position; manual: boolean; marked: boolean }[];
}
interface Effect { text: string; warning: boolean }
interface WriteResponse {
  id: string; version: string; effects: Effect[]; cancelled: boolean; unclearedBuses?: string[]; logTimeMs: string;
}
/** A feeder, a substation, or with neither, the system. */
interface Area { feeder?: string; substation?: string }
interface Settings { systemMode: Mode; areaModes: (Area & { mode: Mode })[]; forecast: { atS: number; scale: number }[]; peakScale: number;
  allowances: { source: string; kw: number }[] }
interface SubstationDetail { summary: AreaSummary; feeders: AreaSummary[];
  sources: { id: string; lost: boolean; allowanceKw?: number }[] }
interface FeederDetail {
  version: string; feeder: string; substation: string; mode: Mode; ownMode: Mode; returnRequested: boolean; fromLeader: boolean;
  segments: SegmentDetail[]; switches: SwitchDetail[]; loadings: FeederLoading[]; plans: Plan[]; tags: Tag[]; summary: AreaSummary; alarms: Alarm[];
}
interface SegmentDetail {
  id: string; feeder: string; supplier: string; customers: number; kw: number; dead: boolean; unknown: boolean; condition: string;
  held: boolean; tagged: boolean; incident: string; deadSinceUnixMs: string; cause: string; detail: string; rejectedTies: string[]; faultSegments: string[]; nextAction?: NextAction;
  needsFinding: boolean; orderId: string;
}
interface SwitchState {
  id: string; position: Position; lastKnownPosition: Position; normalPosition: Position; commandedPosition: Position;
  local: boolean; stuck: boolean; diskFailed: boolean; indicatorBad: boolean; tagged: boolean;
  reclosing: string; reclosingBlocked: boolean; unblockedTagIds: string[]; onBattery: boolean; batteryRemainingS?: number;
}
interface SwitchDetail {
  state: SwitchState; kind: string; fromSegment: string; toSegment: string; remote: boolean; inDoubt: boolean; tripped: boolean; held: boolean;
  statusAgeMs: number; fromLive: boolean; toLive: boolean; currentA: number; passageToward: string; releaseAction?: NextAction;
  orderId: string;
}
interface FeederLoading { feeder: string; presentKva: number; reservedKva: number; limitKva: number }
interface Plan { id: string; state: string; purpose: string; steps: Step[]; version: string; createdUnixMs: string; restores: { feeder: string; customers: number }[] }
interface Step { switch: string; position: Position; state: string; underLoad: boolean; failure: string }
interface Tag { id: string; bus: string; switch: string; holder: string; reason: string; placedUnixMs: string; confirmed: boolean; segment: string; feeder: string; live: boolean; supplyUnknown: boolean;
  liveLine: boolean; openFuses: string[] }
interface Health {
  cluster: ClusterView; version: string; controllerCount: number; silentCount: number; collectors: Collector[];
  problems: SwitchProblem[]; problemCount: number; historyGaps: HistoryGap[];
}
interface Collector { substation: string; controllerCount: number; silentCount: number; roundTripMs: number; down: boolean }
interface SwitchProblem { switch: string; feeder: string; silentS: number; stuck: boolean; diskFailed: boolean; local: boolean; indicatorBad: boolean }
interface Match { kind: string; id: string; substation: string; feeder: string; segment: string }
interface HistoryEvent { version: string; sequence: number; action: string; unixMs: string; kind: string; text: string; incident: string; feeder: string; request: string; reason: string }
interface HistoryGap { firstVersion: string; lastVersion: string; fromUnixMs: string; toUnixMs: string; openEnded: boolean }
interface EventPage { events: HistoryEvent[]; nextBeforeVersion: string; csv: string; gaps: HistoryGap[] }
interface StormReport {
  document: string; incidentCount: number; peakCustomersOut: number; customerMinutes: number; customerMinutesAvoided: number;
  saidiMinutes: number; saifi: number; caidiMinutes: number; maifi: number; momentaryCustomers: string; carriedCustomers: string; gaps: HistoryGap[];
  unidentifiedFuseCount: number;
}

// The console's own types.

/** A description of an element, from createNode. */
interface VirtualNode { tag: string; attributes: Record<string, unknown>; children: (VirtualNode | string)[] }
type Child = VirtualNode | string | number | false | null | undefined | Child[];

/** The text of a download, and the parts of the history that it lacks. */
interface ExportedFile { document: string; gaps: HistoryGap[] }

/** The parameters in the URL's fragment. */
type Route = Partial<Record<"view" | "substation" | "feeder" | "incident" | "segment" | "switch" | "hours" | "audit" | "before" | "filter" | "page" | "tilePage" | "alarmPage" | "trunk", string>>;

/** What a view may read besides its own data. */
interface Context { route: Route; session: Session; overview: Overview; isStale: boolean; canOperate: boolean }

interface View<Data> {
  /** Fetches the view's data. */
  loadData(route: Route): Promise<Data>;
  renderContent(data: Data, context: Context): Child;
  /** The data shows the present state, so its age counts toward staleness. */
  isLive: boolean;
  /** The least time between loads. */
  reloadMs: number;
}

/** An operator's write, selected and not yet confirmed. */
interface Action {
  /** The text of its button. */
  label: string;
  title: string;
  consequence?: string;
  method: string;
  request: object;
  /** The id in its response is that of a plan, whose outcome the page reports. */
  startsPlan?: boolean;
  /** The page reports the outcome of this plan. */
  approvedPlanId?: string;
  /** With this label, a reason is required. */
  reasonLabel?: string;
  /** Each is a list box, whose selected option adds to the request. Lists in it are concatenated. */
  choices?: { label: string; isRequired?: boolean; options: { label: string; request: object }[] }[];
  /** A number that the operator enters, and the part of the request that it gives. */
  numberField?: { label: string; value?: number; buildRequest(value: number): object };
}

// The documents under /api/, which src/console/documents.h writes.

type Condition = 'normal' | 'withheld' | 'ident' | 'false_adsb' | 'emergency' | 'ended' |
  'unplaced' | 'lost' | 'lost_or_gone' | 'lost_emergency';

type Plot = [
  name: string, callsign: string, squawk: string, condition: Condition, age_ms: number,
  lat_e6: number, lon_e6: number, pressure_alt_ft: number | null,
  east_m_per_s: number, north_m_per_s: number,
  error_major_dm: number, error_minor_dm: number, error_bearing_deg: number, on_ground: boolean,
];

interface Overview {
  version: number;
  node: string;
  consoles: string[];
  cluster: Cluster;
  status_age_ms: number;
  picture: Picture | null;
  // Unless its picture has figures, it has only the verdict, the aircraft, and each site's
  // `verdict` and `usable`.
  recorded?: { why_empty: string };
}

interface Picture {
  time_ms: number;
  age_ms: number;
  memory_ms: number;
  seen_ms: number;
  coverage_key: string;
  figures?: Figures;  // Not from the recording.
  only_reports?: boolean;  // Which aircraft were heard and not reported is unknown.
  health: Health;
  plots: Plot[];
}

interface BlindArea { lat: number; lon: number; radius_km: number; near_station: number }

interface Interference {
  kind: 'jamming' | 'spoofing' | 'false_transmitter';
  text: string;
  since_ns: number;
  area: BlindArea;
  stations: number[];
  aircraft: string[];
}

interface Verdict {
  fitness: 'fit' | 'degraded' | 'unfit';
  since_ns: number;
  reasons: { cause: string; text: string; since_ns: number; ids: number[]; areas: BlindArea[] }[];
  interference: Interference[];
}

interface Cluster {
  time_ms: number;
  verdict: Verdict | null;
  results_taken: number;
  results_taken_alone: number;
  seconds_compared: number;
  seconds_differed: number;
  weakness: string;
  serving: boolean;
  survives_one_failure: boolean;
  problems: string[];
  lane_copies: number;
  fewest_live_copies: number;
  engine_version: number;
  retention_ms: number;
  nodes: ClusterNode[];
  load: ClusterLoad;
  archived_until_ms: number | null;
  events?: { text: string; from_ms: number; to_ms: number | null }[];  // Not from the recording.
  other_centre?: OtherCentre;
}

interface OtherCentre {
  could_take_over: boolean;
  fitness: Verdict['fitness'] | null;
  causes: string[];
  why_silent: string;
  differences: { kind: string; text: string }[] | null;
}

interface ClusterNode {
  name: string;
  zone: string;
  state: string;
  voting: boolean;
  publishing: boolean;
  storing: boolean;
  repairing: boolean;
  lanes: number;
  clock_error_ms: number;
  disk_used_bytes: number;
  disk_free_bytes: number;
  disk_lasts_ms: number | null;
  load: NodeLoad | null;
}

interface NodeLoad {
  cores: number;
  cores_used: number;
  kept_from_running_pct: number;
  memory_bytes: number;
  sync_ms: number;
  link_queue_ms: number;
  step_ms: Record<string, number | null>;
}

interface ClusterLoad {
  receptions_per_s: number;
  put_off_pct: number;
  capacity_used_pct: number | null;
  capacity_used_with_one_lost_pct: number | null;
  shortages: { node: string; resource: string; text: string }[];
}

interface CountedReason { reason: string; count: number }

interface Figures {
  seconds: number;
  made: number;
  missed: CountedReason[];
  refusals: CountedReason[];
  age_p50_ms: number | null;
  age_p99_ms: number | null;
  adsb_reports: number;
  adsb_p50_m: number | null;
  adsb_p95_m: number | null;
}

interface SurveyError { east_m: number; north_m: number; up_m: number }

interface StationFigures {
  link_delay_ms: number | null;
  calibration_age_ms: number | null;
  clock_offset_ms: number | null;
  drift_ns_per_s: number | null;
  residual_ns: number | null;
}

interface StationSample extends StationFigures { time_ms: number }

interface StationHealth extends StationFigures {
  id: number;
  verdict: string;
  usable: boolean;
  since_ms: number;
  heard_ms: number | null;
  harm: number;
  island: number;
  noise_ns: number | null;
  bias_ns: number | null;
  clock_jumps: number;
  survey_error: SurveyError | null;
}

interface BeaconHealth {
  address: string;
  verdict: string;
  usable?: boolean; // Only in a recorded moment.
  since_ms: number;
  heard_by: number[];
  survey_error: SurveyError | null;
}

interface Health {
  network_key: string;
  islands: number;
  tied_to_utc: boolean;
  stations: StationHealth[];
  beacons: BeaconHealth[];
}

interface Place { name: string; lat: number; lon: number; height_m: number }

interface Network {
  key: string;
  stations: (Place & { id: number })[];
  beacons: (Place & { address: string })[];
  airports: (Place & { radius_km: number })[];
}

interface AircraftSummary {
  name: string;
  callsign: string;
  squawk: string;
  condition: Condition;
  status: string;
  reason: string;
  reported_ms: number | null;
  former_squawks: { squawk: string; until_ms: number }[];
}

interface Found { total: number; aircraft: AircraftSummary[] }

// A line of the feed.
interface FeedReport {
  time_ns: number;
  lat: number;
  lon: number;
  height_m: number | null;
  pressure_alt_ft: number | null;
  stations: number[];
  calibration_age_ms: number;
  east_m_per_s: number | null;
  north_m_per_s: number | null;
  error_major_m: number;
  error_minor_m: number;
  height_unchecked?: true;
  shared_address?: true;
  adsb?: 'sound' | 'false';
  adsb_lost?: true;
  altitude_stale?: true;
  adsb_distance_m?: number | null;
}

interface AircraftDetail extends AircraftSummary {
  report: FeedReport | null;
  made: number;
  missed: number;
  misses: { first_due_ms: number; due_ms: number; count: number; reason: string }[];
}

interface Coverage { key: string; down: number; cells: GeoJSON.FeatureCollection }

// What the page makes of them.

type Tone = 'good' | 'warn' | 'bad' | 'odd' | 'dim' | 'plain';
type Station = Place & StationHealth & { attack?: Interference };
type Beacon = Place & BeaconHealth;
interface Ground { time_ms: number; stations: Map<number, Station>; beacons: Beacon[] }

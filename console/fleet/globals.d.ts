// The page's scripts are joined into one, so they share these names. `crates/cli/src/console/fleet` makes the data.

type Tone = "good" | "waiting" | "bad" | "none";
type Child = Node | string | false | null | undefined | Child[];
type Attributes = Record<string, string | number | boolean | null>;
type Place = { latitude: number; longitude: number };
/** Both are null for a process that does not answer. */
type Build = { build: string | null; protocol: string | null };

interface FleetSession {
  id: string;
  name: string;
  site: string;
  state: string;
  tone: Tone;
  problem: string | null;
  advice: string | null;
  source: number | null;
  crew: number[];
  /** The hash of the version that it runs. */
  app: string | null;
  protocol: number | null;
  state_bytes: number | null;
}

interface FleetSite {
  name: string;
  tone: Tone;
  place: Place | null;
  is_whole: boolean;
  stations: ({ station: string; state: string } & Build)[];
}

interface FleetHost extends Build {
  host: number;
  state: string;
  is_source: boolean;
  place: Place | null;
}

interface FleetSnapshot {
  /** Why it is not whole, if it is not. */
  gaps: string[];
  /** What `status` says of stations, credentials, configurations and orbits, line by line. */
  warnings: string[];
  sessions: FleetSession[];
  sites: FleetSite[];
  hosts: FleetHost[];
  protocol: number;
}

interface FleetAnswer {
  snapshot: FleetSnapshot | null;
  /** Since the first question that went into the snapshot. */
  age_ms: number;
  /** Why there is no newer one. */
  failure: string | null;
}

// From draw.js and land.js.
declare const byId: (id: string) => HTMLElement;
declare const colour: (name: string) => string;
declare const present: (children: Child[]) => (Node | string)[];
declare const html: (tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement;
declare const svg: (tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement;
declare const rows: (headings: string[], body: Child[][]) => HTMLElement[];
declare const legend: (entries: string[][]) => HTMLElement[];
declare const fixed: (value: number | null, digits?: number) => string;
declare const count: (value: number, noun: string) => string;
declare const hostName: (host: number | null) => string;
declare const LAND: string;
declare const LAND_UNIT: number;

// From the other scripts here.
declare function update(id: string, ...children: Child[]): void;
declare function showTotals(snapshot: FleetSnapshot): void;
declare function showSessions(snapshot: FleetSnapshot, site: string, search: string): void;
declare function showSites(snapshot: FleetSnapshot, chosen: string): void;
declare function showHosts(snapshot: FleetSnapshot): void;

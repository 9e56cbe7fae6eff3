CREATE TABLE entries (
    number INTEGER PRIMARY KEY,
    written TEXT NOT NULL DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ')),
    author INTEGER NOT NULL,
    turbine TEXT NOT NULL,
    note TEXT NOT NULL
);
CREATE INDEX by_turbine ON entries (turbine, number);

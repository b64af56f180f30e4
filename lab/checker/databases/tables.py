"""A department's database, in one of the three ways to write, with a trigger that audits it."""

from .expected import GROUPS, IMPORTED_COUNT

WAYS = ("parts", "columns", "statements")
# Some rows are slow, so that a transaction is open whenever a fault strikes.
SLOW_SHARE, SLOW_S = 0.01, 0.02

COMMON = """
CREATE TABLE audit (position SERIAL, entity VARCHAR(99), token BIGINT, n BIGINT, signed TEXT,
  at DOUBLE PRECISION, CONSTRAINT no_bad CHECK (signed NOT LIKE 'bad%'),
  CONSTRAINT no_worse CHECK (signed NOT LIKE 'worse%'));
CREATE TABLE patients (entity VARCHAR(99) PRIMARY KEY, token BIGINT, n BIGINT, signed TEXT);
"""
PUT = "INSERT INTO patients VALUES (e, t, c, s)"
PARAMETERS = "e VARCHAR(99), t BIGINT, c BIGINT, s TEXT"
AUDIT = "INSERT INTO audit (entity, token, n, signed, at) VALUES"
CALL = "CALL put(:entity, :token, :value.count, :value.by)"
DELETE = "CALL put(:entity, :token, NULL, NULL)"
OPTIONS = {
    "parts": {},
    "columns": {
        "columns": {
            "table": "patients",
            "key_column": "entity",
            "fields": {"n": "count", "signed": "/by"},
        }
    },
    "statements": {"statements": {"write": CALL, "delete": DELETE, "restore": CALL, "unguarded": True}},
}


class PostgreSqlDialect:
    prologue = "SET ROLE fencepost;"
    stall = "BEGIN; LOCK audit; SELECT pg_sleep({}); COMMIT;".format
    field = "{}->>'{}'".format
    numbers = "generate_series(0, {}) AS numbers(seq)".format
    procedure = f"""CREATE PROCEDURE put({PARAMETERS}) LANGUAGE sql AS $$
      {PUT} ON CONFLICT (entity) DO UPDATE SET token = t, n = c, signed = s $$;"""

    def trigger(self, table, event, cells):
        return f"""CREATE FUNCTION on_{event}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          {AUDIT} ({cells}, extract(epoch FROM clock_timestamp()));
          IF random() < {SLOW_SHARE} THEN PERFORM pg_sleep({SLOW_S}); END IF; RETURN NULL; END $$;
        CREATE TRIGGER on_{event} AFTER {event} ON {table}
          FOR EACH ROW EXECUTE FUNCTION on_{event}();"""


class MariaDbDialect:
    prologue = ""
    stall = "LOCK TABLES audit WRITE; DO SLEEP({});".format
    field = "JSON_VALUE({}, '$.{}')".format
    numbers = "seq_0_to_{}".format
    procedure = f"""CREATE PROCEDURE put({PARAMETERS})
      {PUT} ON DUPLICATE KEY UPDATE token = t, n = c, signed = s;"""

    def trigger(self, table, event, cells):
        return f"""\nDELIMITER //
        CREATE TRIGGER on_{event} AFTER {event} ON {table} FOR EACH ROW BEGIN
          {AUDIT} ({cells}, UNIX_TIMESTAMP(SYSDATE(6)));
          IF RAND() < {SLOW_SHARE} THEN DO SLEEP({SLOW_S}); END IF; END //\nDELIMITER ;\n"""

    def upsert_trigger(self, table, cells):
        """An insert that turns into an update fires the triggers of both, and so counts twice."""
        return f"""CREATE TRIGGER on_upsert BEFORE INSERT ON {table} FOR EACH ROW
          {AUDIT.removesuffix("VALUES")} SELECT {cells}, UNIX_TIMESTAMP(SYSDATE(6))
          FROM {table} WHERE entity = NEW.entity;"""


class Department:
    def __init__(self, server, way, name=None):
        self.server, self.way, self.name = server, way, name or f"{server.kind}_{way}"
        self.dialect = PostgreSqlDialect() if server.kind == "postgresql" else MariaDbDialect()
        self.url = f"jdbc:{server.kind}://{server.host}:{server.port}/{self.name}"
        self.table = "fencepost_parts" if way == "parts" else "patients"
        self.fence = "fencepost_parts" if way == "parts" else "fencepost_fence"

    def sql(self, text):
        return self.server.sql(self.dialect.prologue + text, self.name)

    def create(self):
        self.server.add_database(self.name)
        self.sql(COMMON + self.dialect.procedure)

    def fill(self):
        for group, size in GROUPS.items():
            cells = f"CONCAT('{group}/', seq), NULL, {IMPORTED_COUNT} + seq, 'old'"
            numbers = self.dialect.numbers(size - 1)
            self.sql(f"INSERT INTO patients SELECT {cells} FROM {numbers} WHERE seq % 3 > 0;")

    def cells(self, row):
        if self.way != "parts":
            return f"{row}.entity, {row}.token, {row}.n, {row}.signed"
        count, by = (self.dialect.field(f"{row}.value", name) for name in ("count", "by"))
        return f"{row}.entity, {row}.token, CAST({count} AS INTEGER), {by}"

    def watch(self):
        events = {"insert": self.cells("NEW"), "update": self.cells("NEW")}
        events["delete"] = "OLD.entity, NULL, NULL, NULL"
        self.sql("".join(self.dialect.trigger(self.table, *event) for event in events.items()))
        if self.way == "parts" and self.server.kind == "mariadb":
            self.sql(self.dialect.upsert_trigger(self.table, self.cells("NEW")))

    def stall(self, seconds):
        """Holds up every transaction after it has looked at the fence, and before it commits."""
        self.sql(self.dialect.stall(seconds))

    def evidence(self):
        """Every write in the order applied, and then what the data and the fence hold now."""
        query = "SELECT entity, token, n, signed, at FROM audit ORDER BY position;"
        for entity, token, *value, at in self.sql(query):
            write = {"token": token and int(token), "value": part(*value), "at": float(at)}
            yield {"entity": entity, "kind": "write", **write}
        for entity, _, *value in self.sql(f"SELECT {self.cells('t')} FROM {self.table} t;"):
            yield {"entity": entity, "kind": "value", "value": part(*value)}
        for entity, token in self.tokens().items():
            yield {"entity": entity, "kind": "token", "token": token}

    def tokens(self):
        tables = [self.fence] + [f"{self.fence}_given_up"] * (self.way == "parts")
        both = " UNION ALL ".join(f"SELECT entity, token FROM {table}" for table in tables)
        rows = self.sql(f"SELECT entity, MAX(token) FROM ({both}) t GROUP BY entity;")
        return {entity: int(token) for entity, token in rows}


def part(count, by):
    return None if count is None and by is None else {"count": count and int(count), "by": by}

"""What the cases about the spelling of a child's key share: a patient's pulses, each with its time as its key."""
from lib.bk_restore import *
from lib.dc_rig import mapping, set_part, show, state  # pylint: disable=unused-import

PULSES = """create table patients (id text primary key, name text);
            create table pulses (patient text references patients, taken timestamptz, rate int, note text, primary key (patient, taken))"""

# JavaScript and Java write the first, and PostgreSQL gives the second.
TAKEN = "2027-01-04T10:30:00+00:00" if CONTROL else "2027-01-04T10:30:00.000Z"


def pulses_with(*columns: str) -> dict:
    options = mapping("postgres", "patients", "name")
    options["columns"]["children"] = {"/pulses": {"table": "pulses", "parent_column": "patient", "key_column": "taken", "fields": {it: it for it in columns}}}
    return options

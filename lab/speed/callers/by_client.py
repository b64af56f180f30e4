"""Updates through the Python client."""

import json
import os
from pathlib import Path

from fencepost import EntityRecord, Fencepost
from timing import time_updates

FIRST = json.loads(Path(os.environ["PART"]).read_text())


def count(record: EntityRecord) -> dict[str, object]:
    part = record.part("records", FIRST)
    return {"records": {**part, "count": part["count"] + 1}}


with Fencepost(os.environ["NODES"]) as fencepost:
    time_updates(lambda key: fencepost.update(key, count))

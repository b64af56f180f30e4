"""JSON whose numbers keep their digits."""

import json
import re
import sys
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

_NUMBER = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?")

# Python can be set to refuse the conversion of any longer text to an int.
_MOST_INT_DIGITS = 640

# The nodes take JSON that is nested 1,000 deep, and each level counts up to three times against Python's limit.
sys.setrecursionlimit(max(sys.getrecursionlimit(), 4_000))


class JsonNumber(Decimal):
    """A `Decimal` that is saved as it was spelled. A plain one would turn `0.0000001` into `1E-7`."""

    text: str

    def __new__(cls, text: str) -> "JsonNumber":
        if not _NUMBER.fullmatch(text):
            raise ValueError("That is not a JSON number.")
        number = super().__new__(cls, text)
        number.text = text
        return number

    def __reduce__(self) -> Any:
        return JsonNumber, (self.text,)


def decode(data: bytes) -> Any:
    return json.loads(data, parse_float=JsonNumber, parse_int=_whole_number)


def _whole_number(text: str) -> int | JsonNumber:
    return JsonNumber(text) if text == "-0" or len(text) > _MOST_INT_DIGITS else int(text)


def encode(value: object) -> bytes:
    """Raises where `json.dumps` would quietly write something else, such as `"1"` for the name `1`."""
    # Python's escape for a lone surrogate is also JSON's.
    return _text_of(value).encode("utf-8", "backslashreplace")


def _text_of(value: object) -> str:
    if isinstance(value, JsonNumber):
        return value.text
    if isinstance(value, Decimal):
        return JsonNumber(str(value)).text
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(_text_of, value)) + "]"
    if isinstance(value, Mapping):
        if not all(isinstance(name, str) for name in value):
            raise TypeError("The names in a JSON object must be strings.")
        return "{" + ",".join(f"{_text_of(name)}:{_text_of(member)}" for name, member in value.items()) + "}"
    return json.dumps(value, ensure_ascii=False, allow_nan=False)

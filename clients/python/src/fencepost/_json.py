"""JSON whose numbers keep their digits."""

import json
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from decimal import Decimal
from operator import attrgetter
from types import NoneType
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
    return json.loads(data, parse_float=_parsed_number, parse_int=_whole_number)


def _parsed_number(text: str) -> JsonNumber:
    """The parser has checked its form."""
    number = Decimal.__new__(JsonNumber, text)
    number.text = text
    return number


def _whole_number(text: str) -> int | JsonNumber:
    return _parsed_number(text) if text == "-0" or len(text) > _MOST_INT_DIGITS else int(text)


def encode(value: object) -> bytes:
    """Raises where `json.dumps` would quietly write something else, such as `"1"` for the name `1`."""
    # Python's escape for a lone surrogate is also JSON's.
    return _writer_of(type(value), _other_text)(value).encode("utf-8", "backslashreplace")


def _array_text(items: Iterable[object]) -> str:
    return "[" + ",".join([_writer_of(type(item), _other_text)(item) for item in items]) + "]"


def _object_text(members: Mapping[object, object]) -> str:
    texts = []
    for name, value in members.items():
        if not isinstance(name, str):
            raise TypeError("The names in a JSON object must be strings.")
        texts.append(f"{_quoted(name)}:{_writer_of(type(value), _other_text)(value)}")
    return "{" + ",".join(texts) + "}"


def _other_text(value: object) -> str:
    if isinstance(value, JsonNumber):
        return value.text
    if isinstance(value, Decimal):
        return JsonNumber(str(value)).text
    if isinstance(value, (list, tuple)):
        return _array_text(value)
    if isinstance(value, Mapping):
        return _object_text(value)
    return _encode_scalar(value)


# The stubs of older type checkers lack this name.
_quoted: Callable[[str], str] = vars(json.encoder)["encode_basestring"]
_encode_scalar = json.JSONEncoder(ensure_ascii=False, allow_nan=False).encode
# By their exact classes, most values are written without a call of Python code.
_WRITERS: dict[type, Callable[[Any], str]] = {
    str: _quoted,
    int: repr,
    bool: {False: "false", True: "true"}.__getitem__,
    NoneType: lambda _: "null",
    JsonNumber: attrgetter("text"),
    list: _array_text,
    dict: _object_text,
}
_writer_of = _WRITERS.get

/** A JSON value. A `bigint` can be written, and is read back as a number or a {@link JsonNumber}. */
export type Json =
  | null
  | boolean
  | number
  | bigint
  | JsonNumber
  | string
  | Json[]
  | { [name: string]: Json | undefined };

const NUMBER = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;
const NUMBER_TOKEN = /[\d.eE+-]+/y;

/**
 * A number that JavaScript would not write back as it came, such as `12.50` or `9007199254740993`.
 * It is saved with the very same digits, wherever in a change it is put.
 */
export class JsonNumber {
  /** @param text a number as JSON writes it */
  constructor(readonly text: string) {
    if (!NUMBER.test(text)) {
      throw new TypeError("That is not a JSON number.");
    }
    Object.freeze(this);
  }

  /**
   * The number, for `Number(x)`, arithmetic and `<`.
   *
   * @throws RangeError if that would lose digits. Use {@link text} then
   */
  valueOf(): number {
    const value = Number(this.text);
    if (!isSafe(value) || magnitude(String(value)) !== magnitude(this.text)) {
      throw new RangeError("This number does not fit a JavaScript number. Use its `text`.");
    }
    return value;
  }

  /**
   * As {@link valueOf}. It is a field, and no method, so that `structuredClone` throws. That would
   * otherwise turn the number into an object, which would then be saved.
   */
  readonly toJSON = (): number => this.valueOf();

  toString(): string {
    return this.text;
  }
}

function isSafe(value: number): boolean {
  return Math.abs(value) <= Number.MAX_SAFE_INTEGER;
}

/** One spelling for all the ways to write a number, without its sign. */
function magnitude(text: string): string {
  const [, whole = "", fraction = "", exponent = "0"] = NUMBER.exec(text) ?? [];
  const digits = (whole + fraction).replace(/^0+/, "");
  const point = digits.length - fraction.length + Number(exponent);
  return digits === "" ? "0" : `0.${digits.replace(/0+$/, "")}e${point}`;
}

/** Node 20's parser does not show a number's text, so such numbers pass it as marked strings. */
export function parse(json: string): unknown {
  let mark = "";
  let marked = "";
  let copied = 0;
  for (const [from, until] of numbersToKeepIn(json)) {
    // Random, so that no string in a record can pass for a number.
    mark ||= crypto.randomUUID();
    marked += `${json.slice(copied, from)}"${mark}${json.slice(from, until)}"`;
    copied = until;
  }
  return mark === "" ? JSON.parse(json) : unmarked(JSON.parse(marked + json.slice(copied)), mark);
}

/** Where those begin and end that JavaScript would not write back as they came. */
function numbersToKeepIn(json: string): [number, number][] {
  const places: [number, number][] = [];
  for (let at = 0; at < json.length;) {
    const first = json[at]!;
    if (first === '"') {
      at = endOfString(json, at);
    } else if (first === "-" || (first >= "0" && first <= "9")) {
      NUMBER_TOKEN.lastIndex = at;
      NUMBER_TOKEN.test(json);
      const token = json.slice(at, NUMBER_TOKEN.lastIndex);
      if (!isSafe(Number(token)) || String(Number(token)) !== token) {
        places.push([at, at + token.length]);
      }
      at += token.length;
    } else {
      at++;
    }
  }
  return places;
}

function endOfString(json: string, opening: number): number {
  for (let quote = opening; (quote = json.indexOf('"', quote + 1)) >= 0;) {
    let backslashes = 0;
    while (json[quote - backslashes - 1] === "\\") {
      backslashes++;
    }
    if (backslashes % 2 === 0) {
      return quote + 1;
    }
  }
  return json.length;
}

/** A reviver would take several times as long. */
function unmarked(value: unknown, mark: string): unknown {
  if (typeof value === "string") {
    return value.startsWith(mark) ? new JsonNumber(value.slice(mark.length)) : value;
  }
  if (Array.isArray(value)) {
    value.forEach((item, index) => (value[index] = unmarked(item, mark)));
  } else if (isPlainObject(value)) {
    for (const name of Object.keys(value)) {
      value[name] = unmarked(value[name], mark);
    }
  }
  return value;
}

/**
 * Throws where `JSON.stringify` would quietly write something else. Its `null` for `NaN` would
 * delete a part, and its `{}` for a `Map` or a promise would empty one.
 */
export function stringify(value: unknown): string {
  if (typeof value === "string") {
    return JSON.stringify(value);
  }
  if (value === null || Number.isFinite(value) || typeof value === "boolean") {
    return String(value);
  }
  if (value instanceof JsonNumber || typeof value === "bigint") {
    return value.toString();
  }
  let members = "";
  if (Array.isArray(value)) {
    for (const item of value) {
      members += (members && ",") + stringify(item);
    }
    return `[${members}]`;
  }
  if (isPlainObject(value)) {
    for (const name of Object.keys(value)) {
      const member = value[name];
      if (member !== undefined) {
        members += `${members && ","}${JSON.stringify(name)}:${stringify(member)}`;
      }
    }
    return `{${members}}`;
  }
  const kind = typeof value === "object" ? "An instance of a class" : `This ${typeof value} value`;
  throw new TypeError(
    `${kind} is not JSON. Use plain objects, arrays, strings, finite numbers, booleans and null.`,
  );
}

/** Also true of one from another realm, as under Jest. */
export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== "object" || value === null) {
    return false;
  }
  const prototype: unknown = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

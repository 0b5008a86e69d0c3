import { failure } from "./errors.js";

/** The options of a call that has none. */
export type NoOptions = Record<string, never>;

/** The type of an option's value, or the values that it may have. A number is finite and not negative. */
type Kind = "any" | "boolean" | "function" | "number" | "object" | "plain object of strings" | "string" | readonly string[];

/** Throws the error for input that cannot be honoured. */
export function refuse(why: string): never {
  throw failure("invalid_argument", why);
}

/** Tells whether all that a value holds is in its properties. A Map's entries are not, nor is a promise's value. */
function isPlain(value: unknown): value is object {
  return typeof value === "object" && value !== null && !(Symbol.iterator in value) && !(value instanceof Promise);
}

/** Tells whether a value would be sent as {} though it may hold something, such as the getters of its class. */
function onlyInherits(value: object): boolean {
  const parent: unknown = Object.getPrototypeOf(value);
  return Object.keys(value).length === 0 && parent !== null && Object.getPrototypeOf(parent) !== null;
}

function fits(value: unknown, kind: Kind): boolean {
  if (typeof kind !== "string") return kind.some((allowed) => allowed === value);
  if (kind === "number") return typeof value === "number" && Number.isFinite(value) && value >= 0;
  if (kind === "plain object of strings") return isPlain(value) && !onlyInherits(value) && Object.values(value).every((text) => typeof text === "string");
  return kind === "any" || typeof value === kind;
}

/** Refuses the options that a call would otherwise ignore or misread. JavaScript has no compiler to do so. */
export function checkOptions(options: unknown, kinds: Record<string, Kind>): void {
  if (options === undefined) return;
  if (!isPlain(options)) refuse("options must be a plain object");
  for (const [name, value] of Object.entries(options)) {
    if (value === undefined) continue;
    const kind = Object.hasOwn(kinds, name) ? kinds[name] : undefined;
    if (!kind) refuse(`the option ${name} is not supported: this call takes ${Object.keys(kinds).join(", ") || "none"}`);
    if (!fits(value, kind)) refuse(`invalid ${name}: give ${typeof kind === "string" ? `a valid ${kind}` : kind.join(" or ")}`);
  }
}

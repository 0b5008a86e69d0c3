import { posix } from "node:path";

import { refuse } from "./options.js";

interface Pattern {
  text: string;
  exception: boolean;
  expression: RegExp;
}

const tokens = /\*\*\/?|\\[^\p{L}\d]|\[\^?(?:\\[^\p{L}\d]|(?!\[:)[^\\\]*?])+\]|./gsu;
const member = /(\\.|[^\\-])(?:-(\\.|[^\\-]))?/gsu;
const wild = /[*?[\]\\]/;
const badClass = "a class of characters is not valid";

const literal = (text: string): string => text.replace(/[^\w/]/gu, (sign) => `\\u{${(sign.codePointAt(0) ?? 0).toString(16)}}`);
const unescaped = (token: string): string => literal(token.replace(/^\\/, ""));

/** Translates one such as [^a-z]. */
function characterClass(token: string): string {
  const negation = token[1] === "^" ? "^" : "";
  const members = token.slice(1 + negation.length, -1);
  if (!members || members.replace(member, "")) throw new Error(badClass);
  return `[${negation}${members.replace(member, (_, low: string, high?: string) => unescaped(low) + (high ? `-${unescaped(high)}` : ""))}]`;
}

/** Returns the regular expression that BuildKit's matcher makes of a pattern. */
function translate(pattern: string): string {
  if (!wild.test(pattern)) return literal(pattern);
  if (pattern.startsWith("**") && !wild.test(pattern.slice(2))) return pattern.startsWith("**/") ? `(.*/)?${literal(pattern.slice(3))}` : `.*${literal(pattern.slice(2))}`;
  if (pattern.endsWith("**") && !wild.test(pattern.slice(0, -2))) return `${literal(pattern.slice(0, -2))}.*`;
  return pattern.replace(tokens, (token, at: number) => {
    if (token === "\\") throw new Error("it has a backslash before a name: write / between directories");
    if (token === "[") throw new Error(badClass);
    if (token.startsWith("**")) return at + token.length === pattern.length ? ".*" : "(.*/)?";
    if (token.startsWith("[")) return characterClass(token);
    return { "*": "[^/]*", "?": "[^/]", "^": "^" }[token] ?? unescaped(token);
  });
}

function read(line: string): Pattern {
  if (line.includes("\uFFFD")) throw new Error("it is not UTF-8: save the file in that");
  const given = line.replace(/^!/, "").trim();
  if (!given) throw new Error("the exception has no pattern");
  const text = posix.normalize(given).replace(/^\/|\/$/g, "") || "/";
  return { text, exception: line.startsWith("!"), expression: new RegExp(`^${translate(text)}$`, "su") };
}

/**
 * A .dockerignore, read as the cluster does, so that hidden files never leave this machine. It refuses a line that is no pattern.
 * @internal
 */
export class Ignore {
  readonly #patterns: Pattern[] = [];

  constructor(content: Buffer) {
    const encoding = { fffe: "utf-16le", feff: "utf-16be" }[content.toString("hex", 0, 2)];
    const text = new TextDecoder(encoding).decode(content);
    if (text.includes("\0")) refuse("the .dockerignore is not text: save it in UTF-8");
    // The CR in "Icon[\r]" ends no line.
    for (const [index, line] of text.split(/\r?\n|(?<!\[)\r|\r(?!\])/).entries()) {
      if (!line.trim() || line.startsWith("#")) continue;
      try {
        this.#patterns.push(read(line.trim()));
      } catch (error) {
        refuse(`line ${String(index + 1)} of the .dockerignore, ${line.slice(0, 120)}: ${(error as Error).message}`);
      }
    }
  }

  /** Tells whether a name is hidden, given the places of the patterns that have matched its directory, and returns its own such places. */
  judge(name: string, above: ReadonlySet<number>): { hidden: boolean; matches: ReadonlySet<number> } {
    const matches = new Set(above);
    let hidden = false;
    for (const [place, pattern] of this.#patterns.entries()) {
      // As in BuildKit, a pattern that would change nothing is not tried, and so does not count for what is below.
      if (above.has(place) || (pattern.exception === hidden && pattern.expression.test(name))) {
        hidden = !pattern.exception;
        matches.add(place);
      }
    }
    return { hidden, matches };
  }

  /** Tells whether an exception could bring back a file under a hidden directory. */
  mayShowUnder(directory: string): boolean {
    const starts = this.#patterns.filter((pattern) => pattern.exception).map((pattern) => pattern.text.replace(/[*?[\\].*/s, ""));
    return starts.some((start) => start.startsWith(`${directory}/`) || `${directory}/`.startsWith(start));
  }
}

// Signs the room's tokens.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import jwt from "jsonwebtoken";

export const room = "town-hall";

export function sign(credentials, subject, claims) {
  const [keyid, secret] = /^([^#\s]+) +(\S+)/m.exec(readFileSync(join(credentials, "token.keys"), "utf8")).slice(1);
  // With a fraction, a token that is signed just after a removal counts as newer than it.
  return jwt.sign({ room, iat: Date.now() / 1000, ...claims }, secret, { subject, keyid, expiresIn: "1h" });
}

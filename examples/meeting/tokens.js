// Signs the room's tokens. As a program, `node tokens.js CREDENTIALS` prints one for the recorder.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import jwt from "jsonwebtoken";

export const room = "town-hall";

export function sign(credentials, subject, claims) {
  const [keyid, secret] = /^([^#\s]+) +(\S+)/m.exec(readFileSync(join(credentials, "token.keys"), "utf8")).slice(1);
  return jwt.sign({ room, ...claims }, secret, { subject, keyid, expiresIn: "1h" });
}

if (process.argv[1] === import.meta.filename) {
  console.log(sign(process.argv[2], "recorder", { grants: { subscribe: true, hidden: true } }));
}

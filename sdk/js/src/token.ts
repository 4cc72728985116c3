import { LanternError } from "./errors.js";
import { backoffMs, dialTimeoutMs, sleep } from "./timing.js";

// A new era sends every browser to the application's server at once.
const timeoutMs = 120_000;

/** Asks for a token once. Whatever else the function throws becomes the `cause` of a `LanternError`. */
export async function firstToken(ask: () => Promise<string>): Promise<string> {
  try {
    return await ask();
  } catch (cause) {
    if (cause instanceof LanternError) throw cause;
    const why = cause instanceof Error ? cause.message : cause;
    throw Object.assign(new LanternError("unauthenticated", `no token: ${why}`), { cause });
  }
}

/**
 * Asks for a token until one comes, or none is wanted. A call that hangs is joined by another, and
 * may still win. A `LanternError` other than `unavailable` is the application's final word.
 */
export function persistentToken(ask: () => Promise<string>, wanted: () => boolean): Promise<string> {
  const deadline = performance.now() + timeoutMs;
  let settled = false;
  return new Promise<string>((resolve, reject) => {
    let failure: unknown = "the token function did not return";
    const attempt = async () => {
      try {
        resolve(await ask());
      } catch (error) {
        failure = error;
        if (error instanceof LanternError && error.code !== "unavailable") reject(error);
      }
    };
    const persist = async () => {
      for (let tries = 1; !settled && wanted() && performance.now() < deadline; tries++) {
        await Promise.race([attempt(), sleep(dialTimeoutMs)]);
        await sleep(backoffMs(tries));
      }
      reject(failure);
    };
    persist();
  }).finally(() => {
    settled = true;
  });
}

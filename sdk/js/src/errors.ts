import { Error_Code, type Error as WireError } from "./gen/signalpb/room_pb.js";
import { backoffMs, sleep } from "./timing.js";

export type ErrorCode =
  /** The request is malformed or impossible. */
  | "invalid"
  /** The token is bad or has expired. */
  | "unauthenticated"
  /** The token lacks the grant. */
  | "forbidden"
  | "not_found"
  /** A limit on size, number or rate was passed. */
  | "limit"
  /** The service cannot take changes now. The change did not happen. */
  | "unavailable"
  /** No worker has room. */
  | "full"
  /** The participant is no longer in the room. A pending change or join may or may not have happened. */
  | "gone"
  /** Signalling works, but no media connection to the worker could be made. */
  | "unreachable"
  /** A track is not played, for lack of its key. `Room.undecryptable` lists them all. */
  | "undecryptable"
  /** The browser, or the page's security policy, lacks something that is needed. */
  | "unsupported";

/** Why a participant is `gone`. `lost` means that the service no longer knows it, nor what became of it. */
export type EndReason = "left" | "removed" | "replaced" | "timed_out" | "ended" | "lost";

export class LanternError extends Error {
  override readonly name = "LanternError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** If above zero, the same request may succeed after this long. */
    readonly retryAfterMs = 0,
    /** With the code `gone`: why the call is over, if that is known. */
    readonly reason?: EndReason,
    /** With the code `unauthenticated`: an earlier try of the join may yet get in, and would time out. */
    readonly undecided = false,
  ) {
    super(message);
  }
}

const farewells: Record<EndReason, string> = {
  left: "you left the room",
  removed: "you were removed from the room",
  replaced: "you joined the room from somewhere else",
  timed_out: "you were disconnected for too long",
  ended: "the meeting has ended",
  lost: "you are no longer in the room",
};

export function gone(reason: EndReason, message = farewells[reason]): LanternError {
  return new LanternError("gone", message, 0, reason);
}

const codes: Partial<Record<Error_Code, ErrorCode>> = {
  [Error_Code.UNAUTHENTICATED]: "unauthenticated",
  [Error_Code.FORBIDDEN]: "forbidden",
  [Error_Code.NOT_FOUND]: "not_found",
  [Error_Code.LIMIT]: "limit",
  [Error_Code.UNAVAILABLE]: "unavailable",
  [Error_Code.RESUME]: "unavailable",
  [Error_Code.FULL]: "full",
  [Error_Code.GONE]: "gone",
  [Error_Code.REJOIN]: "gone",
};

export function fromWire(error: WireError | undefined): LanternError {
  if (!error) return new LanternError("invalid", "refused with no reason given");
  const reason = (["lost", "ended", "replaced"] as const).find((each) => error[each]);
  const code = codes[error.code] ?? "invalid";
  return new LanternError(code, error.message, error.retryAfterMs, reason, error.undecided);
}

/**
 * Returns the handler for one run of refusals. It waits until the change is worth asking for again, or
 * throws the error if it never will be.
 */
export function backOff(): (error: unknown) => Promise<void> {
  let refusals = 0;
  return async (error) => {
    if (!(error instanceof LanternError) || (error.code !== "unavailable" && !error.retryAfterMs))
      throw error;
    await sleep(backoffMs(++refusals, error.retryAfterMs));
  };
}

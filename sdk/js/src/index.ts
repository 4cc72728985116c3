export { type EndReason, type ErrorCode, LanternError } from "./errors.js";
export type { SendLimits } from "./limits.js";
export type { Publication } from "./publication.js";
export type { PublishOptions } from "./publisher.js";
export { Room } from "./room.js";
export type { FreezeCause, Summary, Traffic } from "./summary.js";
export type * from "./types.js";
export type { AttachOptions } from "./viewer.js";

// Each of these runs in a page before it joins, and makes its browser look like an older one.

/** Chromium then has only `createEncodedStreams`, as Chrome 127 to 140. It also keeps the gate's worker for the test. */
export function withoutScriptTransforms(): void {
  if (!("createEncodedStreams" in RTCRtpSender.prototype)) return;
  Reflect.deleteProperty(globalThis, "RTCRtpScriptTransform");
  globalThis.Worker = class extends Worker {
    constructor(...args: ConstructorParameters<typeof Worker>) {
      super(...args);
      Object.assign(globalThis, { gate: this });
    }
  };
}

export function withoutFrameAccess(): void {
  Reflect.deleteProperty(globalThis, "RTCRtpScriptTransform");
  Reflect.deleteProperty(RTCRtpSender.prototype, "createEncodedStreams");
}

export function asSafari17(): void {
  Object.defineProperty(navigator, "userAgent", {
    value: "AppleWebKit/605.1.15 Version/17.0 Safari/605.1.15",
  });
}

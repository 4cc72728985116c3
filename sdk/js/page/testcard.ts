// A picture and a tone for people with no camera. Both move all the time, so that a gap shows.

/** A stable hue for a name. */
export function hueOf(name: string): number {
  return [...name].reduce((hash, letter) => (hash * 47 + (letter.codePointAt(0) ?? 0)) % 360, 11);
}

export function testPicture(name: string): MediaStreamTrack {
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
  const pen = canvas.getContext("2d") as CanvasRenderingContext2D;
  const track = canvas.captureStream().getVideoTracks()[0] as MediaStreamTrack;
  const hue = hueOf(name);
  const sky = pen.createLinearGradient(0, 0, 640, 360);
  sky.addColorStop(0, `hsl(${hue} 45% 36%)`);
  sky.addColorStop(1, `hsl(${hue + 45} 50% 14%)`);
  Object.assign(pen, {
    font: "600 30px ui-monospace, monospace",
    textAlign: "center",
    lineCap: "round",
    lineWidth: 10,
  });

  // Animation frames stop in a background tab, and the other participants still want the picture.
  const timer = setInterval(() => {
    if (track.readyState === "ended") clearInterval(timer);
    const now = new Date();
    const angle = (now.getTime() / 2000) * 2 * Math.PI;
    pen.fillStyle = sky;
    pen.fillRect(0, 0, 640, 360);
    for (const [colour, from, length] of [
      ["#ffffff20", 0, 2 * Math.PI],
      [`hsl(${hue} 90% 78%)`, angle % (2 * Math.PI), 1.3],
    ] as const) {
      pen.strokeStyle = colour;
      pen.beginPath();
      pen.arc(320, 180, 105, from, from + length);
      pen.stroke();
    }
    pen.fillStyle = "#fff";
    pen.fillText(now.toISOString().slice(14, 22), 320, 191);
  }, 1000 / 30);
  return track;
}

export function testTone(name: string): MediaStreamTrack {
  const context = new AudioContext();
  // A pentatonic scale, so that any number of guests make a bearable chord.
  const frequency = [220, 247.5, 275, 330, 371.25][hueOf(name) % 5];
  const volume = new GainNode(context, { gain: 0.03 });
  const output = context.createMediaStreamDestination();
  const tone = new OscillatorNode(context, { frequency });
  tone.connect(volume).connect(output);
  tone.start();
  return output.stream.getAudioTracks()[0] as MediaStreamTrack;
}

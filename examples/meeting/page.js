import { Room } from "@lanternwork/lantern";

const find = (id) => document.getElementById(id);
const say = (text) => (find("status").textContent = text);
const post = (path) => fetch(path, { method: "POST", headers: { Authorization: location.hash.slice(1) } });

const notices = {
  starting: "A recording is starting",
  active: "This meeting is being recorded",
  interrupted: "The recording is interrupted",
};

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// The second half of a double click would land on whichever button has taken the first one's place.
const button = (label, action) =>
  element("button", { onclick: ({ detail }) => detail <= 1 && action().catch((error) => say(error.message)) }, label);

find("enter").onsubmit = async (event) => {
  event.preventDefault();
  event.target.hidden = true;
  await meet(new URLSearchParams(new FormData(event.target))).catch((error) => say(error.message));
};

async function meet(query) {
  const access = async () => (await post(`/token?${query}`)).json();
  // With a function for its token, the SDK can join again by itself after a long sleep.
  const room = new Room({ url: (await access()).url, token: async () => (await access()).token });
  showState(room);
  showPeople(room);
  showVideos(room);
  showControls(room);
  await room.connect();
}

// A page that Forward brings out of the browser's cache has left its call.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

function showState(room) {
  room.on("waitingRoom", () => say("Waiting for the host"));
  room.on("state", say);
  room.on("closed", (error) => {
    say(error?.message ?? "You have left");
    find("meeting").hidden = true;
  });
  room.on("error", (error) => console.error(error));
  room.on("audioBlocked", () => addEventListener("click", () => room.startAudio(), { once: true }));
}

function showPeople(room) {
  room.on("guests", (guests) => {
    const row = ({ identity, name }) =>
      element("li", {}, name, button(`Admit ${name}`, () => room.admit(identity)), button(`Deny ${name}`, () => room.deny(identity)));
    find("guests").replaceChildren(...guests.map(row));
  });

  const meters = new Map();
  const row = (person) => {
    const { name, grants } = person;
    meters.set(person, element("meter", { title: name }));
    const item = element("li", {}, `${name}: ${grants.publish ? "on stage" : "audience"}, ${room.quality(person)}`, meters.get(person));
    if (room.grants.moderate && !grants.moderate) {
      item.append(
        button(`${grants.publish ? "Demote" : "Promote"} ${name}`, () => room.setGrants(person, { publish: !grants.publish })),
        button(`${grants.microphone ? "Silence" : "Allow"} ${name}`, () => room.setGrants(person, { microphone: !grants.microphone })),
      );
    }
    return item;
  };
  const draw = () => {
    meters.clear();
    find("people").replaceChildren(...[...room.participants.values()].map(row));
  };
  room.on("roster", draw);
  room.on("quality", draw);
  setInterval(() => {
    for (const [person, meter] of meters) meter.value = room.level(person);
  }, 100);
}

function showVideos(room) {
  const undo = new Map();
  room.on("published", (track) => {
    if (track.codec === "opus" || track.participant === room.self?.id) return;
    const video = element("video", { title: `${room.participants.get(track.participant).name}'s ${track.source}` });
    find("videos").append(video);
    const detach = room.attach(track, video);
    undo.set(track.id, () => [detach(), video.remove()]);
  });
  room.on("unpublished", (track) => {
    undo.get(track.id)?.();
    undo.delete(track.id);
  });
}

function showControls(room) {
  // Each source's capture, from the press on. It gets its track from the browser, and then its publication from the room.
  const captures = new Map();
  const mayKeep = (source) =>
    room.state !== "closed" && room.grants.publish && (room.grants.screen || !source.startsWith("screen"));

  // The room lets whoever may share a screen send its sound. Here, only those who may talk are heard.
  const grantFor = (source) => room.grants[source === "screen_audio" ? "microphone" : source];

  const send = async (sources, askBrowser) => {
    const wanted = Object.entries(sources).filter(([, source]) => !captures.has(source));
    for (const [, source] of wanted) captures.set(source, {});
    draw();
    const asked = askBrowser(Object.fromEntries(wanted.map(([kind]) => [kind, true])));
    const publish = async ([kind, source]) => {
      const capture = captures.get(source);
      try {
        capture.track = (await asked).getTracks().find((track) => track.kind === kind);
        if (!capture.track || !mayKeep(source)) return;
        // A disabled track starts muted, which is how the room keeps that of somebody who is silenced.
        capture.track.enabled = grantFor(source);
        capture.publication = await room.publish(capture.track, { source });
      } finally {
        capture.settled = true;
        draw();
      }
    };
    await Promise.all(wanted.map(publish));
  };
  const start = () => send({ audio: "microphone", video: "camera" }, (kinds) => navigator.mediaDevices.getUserMedia(kinds));
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  const share = () =>
    send({ audio: "screen_audio", video: "screen" }, (kinds) =>
      navigator.mediaDevices.getDisplayMedia({ video: true, audio: kinds.audio && audio }),
    );

  // It acts at once, and the room may be long in answering.
  const setMuted = (publication, muted) => {
    const answered = publication.setMuted(muted);
    draw();
    return answered.finally(draw);
  };

  const draw = () => {
    // A share that a moderator has muted is over, and so is its sound.
    if (captures.get("screen")?.publication?.muted)
      for (const source of ["screen", "screen_audio"]) captures.get(source)?.publication?.unpublish().catch(console.error);
    // Only stopping a track puts its device's light out.
    for (const [source, { track, publication, settled }] of captures) {
      const over = settled && (!publication || publication.stopped);
      if (over || !mayKeep(source)) track?.stop();
      if (over) captures.delete(source);
    }
    if (room.state === "closed") return;
    const sound = captures.get("screen_audio");
    if (sound?.publication && sound.allowed !== room.grants.microphone) {
      sound.allowed = room.grants.microphone;
      sound.publication.setMuted(!sound.allowed).catch(console.error);
    }
    const { publish, screen, moderate } = room.grants;
    const [microphone, camera] = ["microphone", "camera"].map((source) => captures.get(source)?.publication);
    const offered = [
      publish && !(captures.has("microphone") && captures.has("camera")) && button("Start camera", start),
      microphone && button(microphone.muted ? "Unmute" : "Mute", () => setMuted(microphone, !microphone.muted)),
      camera?.muted && button("Show camera", () => setMuted(camera, false)),
      publish && screen && !captures.has("screen") && button("Share", share),
      moderate && room.recordings.length === 0 && button("Record", () => room.startRecording("tracks")),
      ...room.recordings.map((recording) => moderate && button("Stop recording", () => room.stopRecording(recording))),
      moderate && button("End", () => room.end()),
    ];
    find("controls").replaceChildren(...room.recordings.map(({ state }) => notices[state]), ...offered.filter(Boolean));
  };
  room.on("roster", draw);
  room.on("closed", draw);
}

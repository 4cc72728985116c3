// An ordinary LiveKit page. Nothing in it is particular to lantern.
import {
  LiveKitRoom,
  type LocalUserChoices,
  PreJoin,
  useIsRecording,
  useParticipants,
  useTranscriptions,
  VideoConference,
} from "@livekit/components-react";
import "@livekit/components-styles";
import { DisconnectReason } from "livekit-client";
import { useState } from "react";
import { createRoot } from "react-dom/client";

type Call = LocalUserChoices & { url: string; token: string };

const endings: Partial<Record<DisconnectReason, string>> = {
  [DisconnectReason.ROOM_DELETED]: "The meeting has ended.",
  [DisconnectReason.PARTICIPANT_REMOVED]: "You were removed from the meeting.",
  [DisconnectReason.DUPLICATE_IDENTITY]: "You have joined on another device.",
};

function Recording({ onError }: { onError: (error: Error) => void }) {
  const recording = useIsRecording();
  const [asking, setAsking] = useState(false);
  const toggle = async () => {
    setAsking(true);
    const response = await fetch("/recording", { method: recording ? "DELETE" : "POST" }).finally(() => setAsking(false));
    if (!response.ok) throw new Error(await response.text());
  };
  return (
    <div className="recording">
      <button type="button" className="lk-button" disabled={asking} onClick={() => toggle().catch(onError)}>
        {recording ? "Stop recording" : "Record"}
      </button>
      {recording && <p role="status">This meeting is being recorded.</p>}
    </div>
  );
}

function Captions() {
  const people = useParticipants();
  const latest = useTranscriptions().slice(-3);
  return (
    <div className="captions" role="log">
      {latest.map(({ text, participantInfo, streamInfo }) => (
        <p key={streamInfo.id}>
          <b>{people.find(({ identity }) => identity === participantInfo.identity)?.name}</b> {text}
        </p>
      ))}
    </div>
  );
}

function App() {
  const [call, setCall] = useState<Call>();
  const [problem, setProblem] = useState<Error>();
  const join = async (choices: LocalUserChoices) => {
    const response = await fetch(`/token?${new URLSearchParams({ name: choices.username })}`, {
      method: "POST",
    });
    setProblem(undefined);
    setCall({ ...choices, ...(await response.json()) });
  };
  const end = (reason = DisconnectReason.UNKNOWN_REASON) => {
    setCall(undefined);
    if (reason !== DisconnectReason.CLIENT_INITIATED)
      setProblem((earlier) => (endings[reason] || !earlier ? new Error(endings[reason] ?? "The connection was lost.") : earlier));
  };
  return (
    <>
      {problem && <p role="alert">{problem.message}</p>}
      {call ? (
        <LiveKitRoom
          serverUrl={call.url}
          token={call.token}
          audio={call.audioEnabled && { deviceId: call.audioDeviceId }}
          video={call.videoEnabled && { deviceId: call.videoDeviceId }}
          onError={setProblem}
          onDisconnected={end}
        >
          <Recording onError={setProblem} />
          <Captions />
          <VideoConference />
        </LiveKitRoom>
      ) : (
        <PreJoin onSubmit={(choices) => join(choices).catch(setProblem)} onError={setProblem} />
      )}
    </>
  );
}

createRoot(document.querySelector("main") as HTMLElement).render(<App />);

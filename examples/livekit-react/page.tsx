// An ordinary LiveKit page. Nothing in it is particular to lantern.
import { LiveKitRoom, type LocalUserChoices, PreJoin, useIsRecording, VideoConference } from "@livekit/components-react";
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

function RecordingNotice() {
  return useIsRecording() && <p role="status" style={{ position: "fixed", zIndex: 1, margin: 16, padding: "4px 10px", background: "#a8352a" }}>This meeting is being recorded.</p>;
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
          <RecordingNotice />
          <VideoConference />
        </LiveKitRoom>
      ) : (
        <PreJoin onSubmit={(choices) => join(choices).catch(setProblem)} onError={setProblem} />
      )}
    </>
  );
}

createRoot(document.querySelector("main") as HTMLElement).render(<App />);

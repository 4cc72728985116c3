// An ordinary LiveKit page. Nothing in it is particular to lantern.
import { LiveKitRoom, type LocalUserChoices, PreJoin, VideoConference } from "@livekit/components-react";
import "@livekit/components-styles";
import { useState } from "react";
import { createRoot } from "react-dom/client";

type Call = LocalUserChoices & { url: string; token: string };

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
          onDisconnected={() => setCall(undefined)}
        >
          <VideoConference />
        </LiveKitRoom>
      ) : (
        <PreJoin onSubmit={(choices) => join(choices).catch(setProblem)} onError={setProblem} />
      )}
    </>
  );
}

createRoot(document.querySelector("main") as HTMLElement).render(<App />);

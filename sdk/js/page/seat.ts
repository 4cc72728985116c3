import type { Dev } from "./dev.js";

/** Resolves with whether this page got a lock. It then holds it until it is closed or reloaded. */
function tryLock(name: string): Promise<boolean> {
  return new Promise((resolve) =>
    navigator.locks.request(name, { ifAvailable: true }, (lock) => {
      resolve(lock !== null);
      return lock && new Promise(() => {});
    }),
  );
}

/** Takes the seat that this tab had before a reload, or else the first that no open tab holds. */
async function takeSeat(room: string): Promise<string> {
  const last = sessionStorage.getItem(`seat in ${room}`);
  if (last && (await tryLock(last))) return last;
  for (let number = 1; ; number++) {
    const seat = `seat ${number} in ${room}`;
    if (!(await tryLock(seat))) continue;
    sessionStorage.setItem(`seat in ${room}`, seat);
    return seat;
  }
}

/**
 * Returns the function that fetches this tab's tokens for a room of `lantern dev`, which has no accounts.
 * The browser keeps one identity for each seat. So two open tabs are two people, and somebody who closes
 * her tab and opens another is the same person: still a host, or still removed.
 */
export function tokenSource(dev: Dev, room: string, name: string, host: boolean): () => Promise<string> {
  const taken = takeSeat(room);
  return async () => {
    const seat = await taken;
    const previous = localStorage.getItem(seat) ?? "";
    const token = await dev.token(room, name, host, previous).catch((error) => {
      if (!previous) throw error;
      return previous;
    });
    localStorage.setItem(seat, token);
    return token;
  };
}

/**
 * Marks the one assertion that an open bug breaks. The test fails if that holds or throws anything else,
 * and the rest of the test fails as usual. Set TEST_KNOWN_BUGS=1 to see the failure itself.
 */
export function knownBug(symptom: RegExp, assertion: () => void) {
  if (process.env.TEST_KNOWN_BUGS) return assertion();
  try {
    assertion();
  } catch (error) {
    if (error instanceof Error && error.name === "AssertionError" && symptom.test(error.message)) return;
    throw error;
  }
  throw new Error("a known bug has gone: remove its mark, and its entry in docs/known-issues.md");
}

# retest-2: the changelog promised a warning where a new profile is refused

Found by a model-run test of the fix for [mode-1](../../open/client/mode-1.md), which had changed only profile.md. The changelog and the bindings now state the condition. There is no cost, and no test.

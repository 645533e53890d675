# mime-2: Outlook's boundary needed attestations

**Found by** a model-run test of the fix for [echo-1](bug-echo-1.md), with layouts from a model's memory.

**How it showed.** On 13 servers with four intakes, an honest proof with an unsigned `Content-Type` got "too few intake servers"
if it had Outlook's boundary, or Thunderbird's OpenPGP container.

**Cause.** A boundary needed a random run of 12 characters, and Outlook's have 8.

**Fix.** Outlook's fixed pattern is accepted. Its variable parts are hexadecimal, so it has no room for words.

**What remains.** The OpenPGP container still needs f + 1 intakes or the codes, as the docs now say. Its protected headers are free text
before the proof, where a robot's words could stand.

**Cost.** None.

**Test.** A case of `usual_proofs_need_no_attestation`, and one of `unsigned_content_type_hides_no_words_after_a_strangers_name`.

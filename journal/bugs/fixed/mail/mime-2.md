# mime-2: honest proofs with unsigned MIME headers needed attestations (partly fixed)

**Found by** a model-run test of the fix for [echo-1](echo-1.md), with layouts from a model's memory.

**How it showed.** On 13 servers with four intakes, an honest proof with an unsigned `Content-Type` got "too few intake servers"
if it had Outlook's boundary, or Thunderbird's OpenPGP container. Apple Mail's `<html class=...>` of its dark mode needed attestations too.

**Cause.** A boundary needed a random run of 12 characters, and Outlook's have 8. The container's protected headers counted as free text, where a robot's words could stand.

**Fix.** Outlook's fixed pattern is accepted. Its variable parts are hexadecimal, so it has no room for words. Nor has Apple's fixed tag.
A protected header is accepted if it is a copy of a header that the DKIM signature covers, and the `Message-ID` is among the copies.
The layouts of both programs were compared with public samples. On real processes the container now registers on those 13 servers, and the altered responses of echo-1, mime-1 and charset-1 still get 550.

| Option | Why not |
|---|---|
| Any value under the usual header names | A stranger's name that ends with `Subject:` turns the robot's next words into that value |
| Copies of any header | The holder adds an unsigned header with the robot's words |
| Copies of signed headers, without the `Message-ID` | A form mailer may itself write `Subject:` between a stranger's name and his text |

**Second fix.** `dkim/literal_html.rs` accepts tags and style sheets from a closed grammar: listed elements, selectors, properties, fonts and keywords, and numbers only with a unit or in `rgb()`.
A bag of allowed words was rejected, since a form writes "Text:" or "Body" by itself. Free hexadecimal colours were rejected, since `#123456` is a ticket number. The lists come from a model's memory of mail programs.
A robot passes if all its words before the proof are one piece of that grammar, such as "Color:". The words of classification labels, such as "Company:", already passed.

**No safe fix for the rest.** HTML with a comment or any other style, such as Word's, needs f + 1 intakes or the codes. Take an honest `<style>W</style>` before the proof, where W has free words such as font names.
A robot whose plain-text template is the stranger's name, W and his text signs the same bytes, if the name is `<style>` and the text begins with `</style>`.
With the unsigned `Content-Type` changed, the two messages are equal, and only the intake that received one knows who delivered it. One intake's word cannot count, since it may lie.
So a rule that accepts any W through one intake reopens echo-1. [Attestations alone](../../../decisions/proof-email-path.md) would need f + 1 intakes for every proof.
An opaque S/MIME signature, and a container with a header that the provider does not sign, need attestations too. The signature's BER has fields of free bytes before the text, and an unsigned header is the holder's to choose.

**Cost.** A robot passes if its only words before the proof are copies of its own signed headers, and it writes its `Message-ID` there or lets the stranger choose it.

**Tests.** Cases of `usual_proofs_need_no_attestation` and `unsigned_content_type_hides_no_words_after_a_strangers_name`, and `protected_headers_need_no_attestation_only_as_copies_of_signed_headers`.
`styled_html_under_an_unsigned_content_type_needs_no_attestation` and `usual_styles_need_no_attestation` were seen failing without the second fix.
`no_offset_in_a_style_hides_a_robots_words` inserts seven texts of robots at every offset of five styles.

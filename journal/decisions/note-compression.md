# Compressing notes

**Problem.** A record has 256 bytes for a note, a follow-up 240, and a named request about 77. That was 256 characters of English, 139 of Russian and 96 of Hindi, so a tip of four sentences was refused. A larger record costs every phone, since each downloads about 977 of them.

The goal was 400 characters of English and 250 of Russian, Arabic or Hindi. With a header byte that takes:

| Record | Bits for each English character | For the other three |
|---|---|---|
| Request or reply | 5.1 | 8.2 |
| Follow-up | 4.8 | 7.6 |
| Named request | 1.5 | 2.4 |

No small model reaches the last row, so a named request of that length takes two records.

## Options

The characters that fit in 235 bytes, as minimum / median over 100 passages of the news test set NTREX-128 (Federmann, Kocmi and Xin, 2022; CC BY-SA 4.0; commit 8561f6a2). None of it is in the repository, and nothing was tuned to it. These ran in Python, on each library's reference code.

| Scheme | English | Russian | Arabic | Hindi |
|---|---|---|---|---|
| UTF-8 | 233 / 235 | 123 / 128 | 119 / 129 | 86 / 91 |
| Zstandard 19, without a dictionary | 325 / 347 | 187 / 206 | 196 / 216 | 166 / 190 |
| Deflate | 340 / 366 | 197 / 224 | 216 / 241 | 184 / 202 |
| SMAZ | 347 / 389 | For English only | | |
| SCSU | 234 / 235 | 222 / 232 | 231 / 234 | 232 / 234 |
| Unishox2 | 365 / 398 | 225 / 243 | 238 / 254 | 219 / 232 |
| SCSU, then PPMd of order 3 | 358 / 392 | 315 / 351 | 344 / 381 | Not measured |
| Brotli 11 | 401 / 498 | 252 / 292 | 268 / 308 | 201 / 250 |
| UTF-16, then Brotli | 296 / 322 | 217 / 248 | 249 / 273 | 214 / 248 |
| SCSU, then Brotli | 401 / 498 | 291 / 329 | 323 / 352 | 280 / 309 |
| **One window, then Brotli, or Brotli alone** | 401 / 498 | 279 / 326 | 323 / 352 | 280 / 309 |
| A character model of order 2, estimated from langdetect's counts | 426 / 497 | 371 / 443 | 336 / 450 | 330 / 449 |

Brotli is a standard with a well-kept Rust crate, and its built-in dictionary makes it as good for English as the trained model. Other alphabets need one byte for each letter before it. We found no SCSU crate, and one window gives what SCSU gives in 60 lines: it starts at any multiple of 32, which suits Persian better (305 against 287).

The trained model would hold 28 to 45% more of the other three languages, and 160 characters of English in a named request instead of about 110. It would also be a range coder and tables of our own for each language, fixed for ever. The goal is met without it. It is the next step if sources often need a second record, and it would take a new first byte: `0xf8` and above are free.

## Named requests

A named request holds about 109 characters of English in one record, and we found no cheap way to more. Its proof takes 159 bytes and the sender's address: a certificate of 94, a signature of 64 and a length.

| Option | Gain | Why not |
|---|---|---|
| Compress the address with the note, and shorten the roster version and the bitmap | About 10 bytes, or 15 characters (computed) | A second format of named requests, for less than a sentence |
| Sign with a short Schnorr signature, from which the device's key is recovered | About 40 bytes (computed) | It is not Ed25519, and would be a primitive of our own |
| Put the proof in a record of its own | 256 bytes | A longer note does that already |

## Costs

- Brotli adds 1.27 MB to a stripped x86-64 release program, most of it the encoder's tables. The other libraries missed the goal, so their sizes were not measured.
- Finding how much of a long text fits takes about 12 compressions of each form: 20 to 45 ms for one record and 90 to 170 ms for four, in a development build on a server core. No phone was measured. A note that fits without compression takes none.
- Chinese, Japanese and Korean gain least: from about 87 characters to between 138 and 167.

## Safety

- A sender compresses before her first connection, and a backup's excerpt too, so no time on the wire depends on the text.
- A reader decodes on the decryption threads, for which nothing on the wire waits. The window is fixed at 64 KiB, because a stream of 10 bytes could otherwise ask for 16 MiB or more. The text is limited to 1,280 bytes, which 420 characters of Hindi do not reach.
- The record's size is fixed, so compression shows nothing, except through the number of records.
- A compressed note keeps its record's kind. A new kind would have been dropped without a trace by a reader that does not know it, where a new first byte shows as damaged text.

**Wrong guess.** Unishox2 is made for short Unicode text, and was expected to win. It missed the goal in all four languages.

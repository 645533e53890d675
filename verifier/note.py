"""Decodes the note field of one record."""

from dataclasses import dataclass

import brotli

from .encoding import Reader, VerificationError, require

MAX_TEXT_SIZE = 1280
# A window's bytes are at most twice those of UTF-8, and its index.
MAX_OUTPUT_SIZE = 2 * MAX_TEXT_SIZE + 1
LINK_SIZE = 16
BROTLI_FLAG = 2
WINDOW_FLAG = 1
ESCAPE = 0x7F


@dataclass
class NotePart:
    text: str
    # One for each earlier part.
    links: list[bytes]
    part_count: int


def decode_note(field: bytes) -> NotePart:
    """Takes a malformed `field` as a whole note in UTF-8."""
    try:
        return decode_with_header(field)
    except (VerificationError, UnicodeDecodeError, brotli.error):
        return NotePart(field.decode(errors="replace"), [], 1)


def decode_with_header(field: bytes) -> NotePart:
    reader = Reader(field)
    (header,) = reader.read_bytes(1)
    part_count, index = (header >> 4 & 3) + 1, header >> 2 & 3
    require(header >> 6 == 0b10 and index < part_count, f"{header} is not a header")
    links = [reader.read_bytes(LINK_SIZE) for _ in range(index)]
    payload = field[1 + index * LINK_SIZE :]
    if header & BROTLI_FLAG:
        payload = decompress_payload(payload)
    text = decode_window(payload) if header & WINDOW_FLAG else payload.decode()
    require(len(text.encode()) <= MAX_TEXT_SIZE, "the text exceeds MAX_TEXT_SIZE")
    return NotePart(text, links, part_count)


def decompress_payload(payload: bytes) -> bytes:
    """Ignores the bytes after the end of the stream."""
    require(len(payload) > 0 and not payload[0] & 1, "the window is not 64 KiB")
    reader, decompressor, output = Reader(payload), brotli.Decompressor(), b""
    while not decompressor.is_finished():
        byte = reader.read_bytes(1)
        output += decompressor.process(byte, output_buffer_limit=MAX_OUTPUT_SIZE + 1)
        require(len(output) <= MAX_OUTPUT_SIZE, "the output exceeds MAX_OUTPUT_SIZE")
    return output


def decode_window(payload: bytes) -> str:
    require(len(payload) > 0, "the payload has no window index")
    text, offset = "", 1
    while offset < len(payload):
        byte, offset = payload[offset], offset + 1
        if byte == ESCAPE:
            # The bytes after the character need not be UTF-8.
            character = payload[offset:].decode(errors="surrogateescape")[:1]
            is_valid = character != "" and not 0xDC80 <= ord(character) <= 0xDCFF
            require(is_valid, f"no character in UTF-8 is at offset {offset}")
            text, offset = text + character, offset + len(character.encode())
        else:
            text += chr(byte if byte < ESCAPE else 32 * payload[0] + byte - 0x80)
    return text

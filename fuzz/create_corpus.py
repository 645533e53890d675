"""Writes seed inputs for the fuzz targets to fuzz/corpus, from vectors/ and fixtures/."""

import json
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
MULTIPART_MAIL = b"""From qcf@server.example Mon Jan  1 00:00:00 2024
Subject: =?utf-8?q?Your_qcf_registration_codes?=
Content-Type: multipart/alternative; boundary=b

--b
Content-Type: text/html
Content-Transfer-Encoding: quoted-printable

<p>CODE=
&amp;</p>
--b
Content-Type: message/rfc822

Subject: forwarded

> CODE
--b--
""".replace(b"CODE", b"QCF-000EW65N-05CFFV8C-YB1SFKXP-AEBX2843-H1D4D857")
SMTP_ENVELOPE = b"EHLO c\r\nMAIL FROM:<a@c.example> SIZE=9\r\nRCPT TO:<b@s.example>\r\n"
PROOF_DATA = b"""DATA
From: Ada <a@c.example>
To: b@s.example
Subject: qcf proof DIGEST
Message-ID: <1@c>
References: <1.ref@c>
Content-Type: multipart/mixed; boundary=b

This is a multi-part message in MIME format.
--b
Content-Type: text/html; charset=utf-8
Content-Transfer-Encoding: quoted-printable

<style>p {}</style><p>I register my address with qcf on my own device.&nbsp;
Nobody else asked me to send this. DIGEST</p>
--b--
.
""".replace(b"DIGEST", b"0" * 52).replace(b"\n", b"\r\n")


def load_cases(name: str) -> Any:
    return json.loads((ROOT / "vectors" / f"{name}.json").read_bytes())


def read_files(*patterns: str) -> list[bytes]:
    return [path.read_bytes() for pattern in patterns for path in ROOT.glob(pattern)]


def main() -> None:
    messages = [
        bytes.fromhex(case["prefix"]).ljust(case["size"], b"\0")
        for case in load_cases("messages")
    ]
    checkpoints = [bytes.fromhex(c["encoding"]) for c in load_cases("checkpoints")]
    # RecoveryMessage::EpochEnd; a summary without heads; a block with an empty body.
    peer_messages = [b"\x01\x02" + checkpoint for checkpoint in checkpoints]
    summary_prefix = b"\x01\x01" + bytes(8) + b"\x01\x02"
    for size in range(32):
        peer_messages.append(summary_prefix + checkpoints[-1] + bytes(size))
    peer_messages.append(b"\x01\x00" + checkpoints[-1][:-80] + bytes(9))
    seeds = {
        "address": [case["input"].encode() for case in load_cases("addresses")],
        "ceremony_file": [*read_files("fixtures/*/*.toml"), b"QCFK\x01" + bytes(32)],
        "ceremony_message": [bytes(210), b"\x02" + bytes(36), b"\x05" + bytes(64)],
        "intake": [
            SMTP_ENVELOPE + data
            for data in (PROOF_DATA, b"BDAT 2\r\na\rBDAT 1 LAST\r\n\nRSET\r\nQUIT\r\n")
        ],
        "evidence": [],
        "long_note": [
            bytes([size]) + text.encode() * count
            for text in (
                "Can we talk on Friday? ",
                "Мы можем поговорить? ",
                "नमस्ते 你好 🙂\x7f",
            )
            for size, count in ((255, 1), (255, 60), (40, 60))
        ],
        "mail": [MULTIPART_MAIL],
        "message": messages,
        "network_file": read_files("vectors/*.toml", "fixtures/*/network.toml"),
        "note": [bytes.fromhex(case["field"]) for case in load_cases("notes")],
        "oblivious": [bytes(97), bytes(4000)],
        "peer_message": peer_messages,
        "receipt_file": read_files("vectors/receipt.bin"),
    }
    for target, inputs in seeds.items():
        directory = ROOT / "fuzz" / "corpus" / target
        directory.mkdir(parents=True, exist_ok=True)
        for index, content in enumerate(inputs):
            (directory / f"seed-{index}").write_bytes(content)


if __name__ == "__main__":
    main()

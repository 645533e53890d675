"""Audits one batch of a batch file, whose fields docs/reference/auditing.md lists."""

from collections import Counter
from functools import partial
from operator import mul
from typing import Any

from ..encoding import Reader, encode_integer, hash_labeled, require
from .decryption import Slice, decode_plaintext, decode_record
from .dkg import Dealing, Dkg, KeySet
from .group import (
    COLUMN_COUNT,
    ORDER,
    Row,
    SchnorrProof,
    decode,
    encode_matrix,
    multiply_point,
    read_matrix,
    read_points,
    read_scalar,
)
from .shuffle import (
    MAX_ROW_COUNT,
    compute_output_digest,
    derive_cover_rows,
    split_slices,
    verify_shuffle,
)

Table = dict[str, Any]


def audit_batch(batch: Table) -> Table:
    """Returns what the batch proves, or raises a VerificationError."""
    context = bytes.fromhex(batch["batch_context"])
    require(len(context) == 52, "batch_context does not have 52 bytes")
    if "dkg_context" in batch:
        dkg, key_set = audit_dkg(batch)
        require(
            context[:40] == dkg.key_id,
            "batch_context does not name the network and number of dkg_context",
        )
    else:
        key_set = decode(bytes.fromhex(batch["key_set"]), KeySet.read)
        compare_field(batch, "key_set_digest", key_set.digest)
    envelope_rows = audit_envelopes(batch, context, key_set)
    rows, authors = audit_hops(batch, context, key_set, envelope_rows)
    output_digest = compute_output_digest(rows)
    plaintexts = audit_slices(batch, context + output_digest, key_set, rows)
    log_count = get_count(batch, "log_count", 1, 2**32 - 1)
    records = [decode_record(plaintext, log_count) for plaintext in plaintexts]
    require(batch["records"] == records, "records differs from the computed value")
    if "sent_plaintexts" in batch:
        sent = Counter(get_byte_strings(batch, "sent_plaintexts"))
        require(sent <= Counter(plaintexts), "a sent plaintext is not in the batch")
    return {
        "network_id": context[:32].hex(),
        "key_number": int.from_bytes(context[32:40], "little"),
        "slot": int.from_bytes(context[40:48], "little"),
        "index": int.from_bytes(context[48:], "little"),
        "server_count": len(key_set.verification_keys),
        "threshold": key_set.threshold,
        "key_set_digest": key_set.digest.hex(),
        "envelope_count": len(envelope_rows),
        "cover_count": batch["cover_count"],
        "first_input_digest": batch["first_input_digest"],
        "authors": authors,
        "output_digest": output_digest.hex(),
        "log_count": log_count,
    }


def audit_dkg(batch: Table) -> tuple[Dkg, KeySet]:
    context = bytes.fromhex(batch["dkg_context"])
    dkg = Dkg(context, get_byte_strings(batch, "receiver_keys"))
    compare_field(batch, "dkg_digest", dkg.digest)
    dealings = [
        decode(data, dkg.read_dealing) for data in get_byte_strings(batch, "dealings")
    ]
    compare_field(batch, "dealing_digests", [dealing.digest for dealing in dealings])
    by_dealer = {dealing.dealer: dealing for dealing in dealings}
    require(len(by_dealer) == len(dealings), "a dealer has two dealings")
    read_complaint = partial(dkg.read_complaint, dealings=by_dealer)
    faulty_dealers = set()
    for data in get_byte_strings(batch, "complaints"):
        dealer, is_faulty = decode(data, read_complaint)
        require(is_faulty, f"the shares of a complaint about dealer {dealer} match")
        faulty_dealers.add(dealer)
    for text in batch.get("false_complaints", []):
        dealer, is_faulty = decode(bytes.fromhex(text), read_complaint)
        require(not is_faulty, f"a false complaint about dealer {dealer} is valid")
    counted = [dealing for dealing in dealings if dealing.dealer not in faulty_dealers]
    key_set = dkg.combine_dealings(counted)
    compare_field(batch, "key_set", key_set.encoding)
    compare_field(batch, "key_set_digest", key_set.digest)
    keys = [b"".join(points) for points in key_set.verification_keys]
    compare_field(batch, "verification_keys", keys)
    if "receiver_secrets" in batch or "key_shares" in batch:
        audit_secrets(batch, dkg, key_set, counted)
    return dkg, key_set


def audit_secrets(
    batch: Table, dkg: Dkg, key_set: KeySet, dealings: list[Dealing]
) -> None:
    """Checks the secrets that only a test vector has."""
    secrets = get_byte_strings(batch, "receiver_secrets")
    require(len(secrets) == dkg.server_count, "receiver_secrets has a wrong length")
    key_shares, weights = [], dkg.compute_weights(dealings)
    for server, point in dkg.receivers.items():
        secret = decode(secrets[server], read_scalar)
        require(multiply_point(secret) == point, f"receiver secret {server} is wrong")
        decrypted = [
            dkg.decrypt_shares(d, server, multiply_point(secret, d.ephemeral_point))
            for d in dealings
        ]
        columns = zip(*decrypted, strict=True)
        shares = [sum(map(mul, weights, column)) % ORDER for column in columns]
        require(
            list(map(multiply_point, shares)) == key_set.verification_keys[server],
            f"the shares of server {server} do not match its verification keys",
        )
        encoding = b"".join(encode_integer(share, 32) for share in shares)
        key_shares.append(key_set.digest + encode_integer(server, 2) + encoding)
    compare_field(batch, "key_shares", key_shares)


def audit_envelopes(batch: Table, batch_context: bytes, key_set: KeySet) -> list[Row]:
    sealed_rows = get_byte_strings(batch, "sealed_rows")
    if "envelope_contexts" in batch:
        contexts = get_byte_strings(batch, "envelope_contexts")
    else:
        contexts = [bytes.fromhex(batch["envelope_context"])] * len(sealed_rows)
    require(len(contexts) == len(sealed_rows), "envelope_contexts has a wrong length")
    rows, key = [], b"".join(key_set.encryption_key)
    for context, data in zip(contexts, sealed_rows, strict=True):
        require(
            context[:48] == batch_context[:48] and context[80:] == key,
            "an envelope's context does not name the batch's network, key and slot",
        )
        rows.append(verify_sealed_row(context, data))
    require(len({row[0] for row in rows}) == len(rows), "an envelope is repeated")
    return rows


def verify_sealed_row(envelope_context: bytes, data: bytes) -> Row:
    row = decode(data[: 32 * COLUMN_COUNT], read_row)
    message = hash_labeled("qcf-v1-mixing-envelope", envelope_context, *row)
    decode(data[32 * COLUMN_COUNT :], SchnorrProof.read).verify(message, row[0])
    return row


def audit_hops(
    batch: Table, context: bytes, key_set: KeySet, envelope_rows: list[Row]
) -> tuple[list[Row], list[int]]:
    """Returns the last output, and the author of each hop."""
    max_cover_count = MAX_ROW_COUNT - len(envelope_rows)
    cover_count = get_count(batch, "cover_count", 0, max_cover_count)
    rows = envelope_rows + derive_cover_rows(context, cover_count)
    require(bool(rows), "the batch has no row")
    content = encode_matrix(envelope_rows) + encode_integer(cover_count, 4)
    digests = [hash_labeled("qcf-v1-mixing-first-input", context, content)]
    compare_field(batch, "first_input_digest", digests[0])
    names = ("hop_contexts", "hop_outputs", "hop_proofs")
    fields = [get_byte_strings(batch, name) for name in names]
    require(len(set(map(len, fields))) == 1, f"the lengths of {names} differ")
    authors, proof_digests, key = [], [], key_set.encryption_key
    for index, (hop_context, output, proof) in enumerate(zip(*fields, strict=True)):
        require(
            hop_context[:-2] == context + encode_integer(index, 2),
            f"the context of hop {index} names another batch or hop",
        )
        authors.append(decode(hop_context[-2:], key_set.read_server))
        output, proof = decode(output, read_vector), decode(proof, read_vector)
        reader, output_rows = Reader(output), []
        while reader.offset < len(output):
            output_rows.append(read_row(reader))
        verify_shuffle(hop_context, key, digests[-1], rows, output_rows, proof)
        rows = output_rows
        digests.append(compute_output_digest(rows))
        proof_digests.append(hash_labeled("qcf-v1-mixing-shuffle-proof", proof))
    hop_count = key_set.threshold
    if "hop_count" in batch:
        fault_limit = (len(key_set.verification_keys) - 1) // 3
        hop_count = get_count(batch, "hop_count", fault_limit + 1, key_set.threshold)
    require(
        len(set(authors)) == len(authors) >= hop_count,
        f"the authors are {authors}, expected {hop_count} distinct ones",
    )
    compare_field(batch, "hop_output_digests", digests[1:])
    compare_field(batch, "hop_proof_digests", proof_digests)
    return rows, authors


def audit_slices(
    batch: Table, context_prefix: bytes, key_set: KeySet, rows: list[Row]
) -> list[bytes]:
    """Returns the 330 bytes of each row."""
    tables, slices = batch.get("slices", [batch]), split_slices(rows)
    require(len(tables) == len(slices), f"{len(tables)} slices, expected {len(slices)}")
    plaintexts: list[bytes] = []
    for index, (table, slice_rows) in enumerate(zip(tables, slices, strict=True)):
        current = Slice(context_prefix + encode_integer(index, 4), key_set, slice_rows)
        points = decode(bytes.fromhex(table["slice_plaintexts"]), read_matrix)
        require(len(points) == len(slice_rows), "a slice has a wrong row count")
        if "share_lists" in table:
            decrypted = current.decrypt(get_byte_strings(table, "share_lists"))
            compare_field(table, "slice_plaintexts", encode_matrix(decrypted))
        shares = get_byte_strings(table, "check_shares")
        statement, seed = current.verify_check(points, shares)
        compare_field(table, "slice_statement", statement)
        compare_field(table, "slice_seed", seed)
        plaintexts += map(decode_plaintext, points)
    compare_field(batch, "plaintexts", plaintexts)
    return plaintexts


def read_row(reader: Reader) -> Row:
    return read_points(reader, COLUMN_COUNT)


def read_vector(reader: Reader) -> bytes:
    return reader.read_bytes(reader.read_integer(4))


def get_byte_strings(table: Table, name: str) -> list[bytes]:
    return [bytes.fromhex(text) for text in table[name]]


def get_count(table: Table, name: str, minimum: int, maximum: int) -> int:
    count: int = table[name]
    require(
        type(count) is int and minimum <= count <= maximum,
        f"{name} is not an integer from {minimum} to {maximum}",
    )
    return count


def compare_field(table: Table, name: str, expected: bytes | list[bytes]) -> None:
    is_list = isinstance(expected, list)
    actual = get_byte_strings(table, name) if is_list else bytes.fromhex(table[name])
    require(actual == expected, f"{name} differs from the computed value")

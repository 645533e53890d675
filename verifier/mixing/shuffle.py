"""The rows of a batch, and the Terelius-Wikström proof of each hop."""

from functools import reduce

from ..encoding import Reader, encode_integer, encode_list, hash_labeled, require
from .group import (
    COLUMN_COUNT,
    GENERATOR,
    ORDER,
    Point,
    Row,
    add_points,
    combine_points,
    derive_point,
    derive_scalar,
    derive_weights,
    multiply_point,
    read_points,
    read_scalars,
    subtract_points,
)

MAX_ROW_COUNT = 524_288
SLICE_ROW_COUNT = 1024


def derive_cover_rows(batch_context: bytes, count: int) -> list[Row]:
    seed = hash_labeled("qcf-v1-mixing-cover", batch_context)
    return [
        [derive_point(seed, start + column) for column in range(COLUMN_COUNT)]
        for start in range(0, COLUMN_COUNT * count, COLUMN_COUNT)
    ]


def split_slices(rows: list[Row]) -> list[list[Row]]:
    starts = range(0, len(rows), SLICE_ROW_COUNT)
    return [rows[start : start + SLICE_ROW_COUNT] for start in starts]


def compute_slice_digests(rows: list[Row]) -> list[bytes]:
    return [
        hash_labeled("qcf-v1-mixing-slice-rows", *map(b"".join, slice_rows))
        for slice_rows in split_slices(rows)
    ]


def compute_output_digest(rows: list[Row]) -> bytes:
    return hash_labeled("qcf-v1-mixing-rows", encode_list(compute_slice_digests(rows)))


def verify_shuffle(
    hop_context: bytes,
    key: Row,
    input_digest: bytes,
    input_rows: list[Row],
    output_rows: list[Row],
    proof: bytes,
) -> None:
    count = len(input_rows)
    require(len(output_rows) == count, f"{len(output_rows)} rows, expected {count}")
    size = 160 * count + 608
    require(len(proof) == size, f"a proof has {len(proof)} bytes, expected {size}")
    reader = Reader(proof)
    commitments = read_points(reader, count)
    seed = hash_labeled(
        "qcf-v1-mixing-shuffle-weights",
        hop_context,
        *key,
        encode_integer(count, 4),
        input_digest,
        compute_output_digest(output_rows),
        *commitments,
    )
    chain, chain_announcements = read_points(reader, count), read_points(reader, count)
    t1, t2, t3, *t4 = read_points(reader, 3 + COLUMN_COUNT)
    label = "qcf-v1-mixing-shuffle-challenge"
    transcript = reader.get_bytes_since(32 * count)
    challenge = derive_scalar(hash_labeled(label, seed, transcript))
    s1, s2, s3, s4 = read_scalars(reader, 4)
    chain_responses = read_scalars(reader, count)
    row_responses = read_scalars(reader, count)
    weights = derive_weights(seed, count)
    generator_seed = hash_labeled("qcf-v1-mixing-generators")
    generators = [derive_point(generator_seed, index) for index in range(count)]
    chain_base = derive_point(hash_labeled("qcf-v1-mixing-chain-base"), 0)

    def check_equation(
        number: int, left: Point, announcement: Point, statement: Point
    ) -> None:
        right = add_points([announcement, multiply_point(challenge, statement)])
        require(left == right, f"equation {number} of a shuffle proof does not hold")

    difference = subtract_points(add_points(commitments), add_points(generators))
    check_equation(1, multiply_point(s1), t1, difference)
    product = reduce(lambda left, right: left * right % ORDER, weights)
    chain_end = multiply_point(product, chain_base)
    check_equation(2, multiply_point(s2), t2, subtract_points(chain[-1], chain_end))
    left = combine_points([s3, *row_responses], [GENERATOR, *generators])
    check_equation(3, left, t3, combine_points(weights, commitments))
    for column, base in enumerate([GENERATOR, *key]):
        outputs = [row[column] for row in output_rows]
        inputs = [row[column] for row in input_rows]
        left = combine_points([-s4, *row_responses], [base, *outputs])
        check_equation(4, left, t4[column], combine_points(weights, inputs))
    for index, previous in enumerate([chain_base, *chain[:-1]]):
        responses = [chain_responses[index], row_responses[index]]
        left = combine_points(responses, [GENERATOR, previous])
        check_equation(5, left, chain_announcements[index], chain[index])

"""The rows of a batch, and Groth's proof of each hop."""

from ..encoding import Reader, encode_integer, encode_list, hash_labeled, require
from .group import (
    COLUMN_COUNT,
    GENERATOR,
    ORDER,
    Point,
    Row,
    combine_points,
    derive_point,
    derive_scalar,
    derive_weights,
    read_points,
    read_scalars,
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
    size = 84 * count + 608
    require(len(proof) == size, f"a proof has {len(proof)} bytes, expected {size}")
    reader = Reader(proof)
    seed = hash_labeled(
        "qcf-v1-mixing-shuffle-statement",
        hop_context,
        *key,
        encode_integer(count, 4),
        input_digest,
        compute_output_digest(output_rows),
    )
    field_start = 0

    def derive_next_seed() -> bytes:
        nonlocal seed, field_start
        field, field_start = reader.get_bytes_since(field_start), reader.offset
        seed = hash_labeled("qcf-v1-mixing-shuffle-field", seed, field)
        return seed

    indexes, masks, *announcements = read_points(reader, 2 + COLUMN_COUNT)
    weights = derive_weights(derive_next_seed(), count)
    [randomizer_response] = read_scalars(reader, 1)
    masked_weights = [reader.read_integer(20) for _ in range(count)]
    multiplier, offset = derive_scalar(derive_next_seed()), derive_scalar(seed, 1)
    nonces, constant_terms, linear_terms = read_points(reader, 3)
    challenge = derive_scalar(derive_next_seed())
    factor_opening, step_opening = read_scalars(reader, 2)
    factor_responses = read_scalars(reader, count)
    step_responses = read_scalars(reader, count - 1)
    generator_seed = hash_labeled("qcf-v1-mixing-generators")
    generators = [derive_point(generator_seed, index) for index in range(count)]

    def commit_to_vector(values: list[int], opening: int) -> Point:
        bases = [GENERATOR, *generators[: len(values)]]
        return combine_points([opening, *values], bases)

    def check_equation(number: int, is_true: bool) -> None:
        require(is_true, f"equation {number} of a shuffle proof does not hold")

    shifted = commit_to_vector([weight - offset for weight in masked_weights], 0)
    factors = combine_points([multiplier, -1, 1], [indexes, masks, shifted])
    right = combine_points([1, challenge], [nonces, factors])
    check_equation(1, commit_to_vector(factor_responses, factor_opening) == right)
    right = combine_points([1, challenge], [constant_terms, linear_terms])
    check_equation(2, commit_to_vector(step_responses, step_opening) == right)
    check_equation(3, challenge != 0)
    responded, inverse = factor_responses[0], pow(challenge, -1, ORDER)
    for factor, step in zip(factor_responses[1:], step_responses, strict=True):
        responded = (responded * factor + step) * inverse % ORDER
    expected = challenge
    for index, weight in enumerate(weights):
        expected = expected * (multiplier * index + weight - offset) % ORDER
    check_equation(3, responded == expected)
    for column, base in enumerate([GENERATOR, *key]):
        outputs = [row[column] for row in output_rows]
        inputs = [row[column] for row in input_rows]
        left = combine_points([-randomizer_response, *masked_weights], [base, *outputs])
        right = combine_points([1, *weights], [announcements[column], *inputs])
        check_equation(4, left == right)

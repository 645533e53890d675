"""BLS12-381 operations on py-ecc, which shares no code with the library that qcf uses."""

import hashlib
from functools import reduce
from typing import Any

from py_ecc import optimized_bls12_381 as bls
from py_ecc.bls import g2_primitives, hash_to_curve

from .encoding import VerificationError, require

Point = Any  # A projective point of py-ecc, in G1 or G2.
SHA256: Any = hashlib.sha256  # py-ecc annotates the constructor as an instance.
SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
IDENTITY_TAG = b"QCF-V1-IBE_BLS12381G2_XMD:SHA-256_SSWU_RO_"


def decode_point(data: Any) -> Point:
    """Decodes 48 bytes as a point of G1, or 96 as one of G2. Refuses the identity."""
    require(len(data) in (48, 96), f"a point has {len(data)} bytes, expected 48 or 96")
    try:
        point: Point = (
            g2_primitives.pubkey_to_G1(data)
            if len(data) == 48
            else g2_primitives.signature_to_G2(data)
        )
    except ValueError as error:
        raise VerificationError(f"invalid point: {error}") from error
    require(not bls.is_inf(point), "a point is the identity")
    require(g2_primitives.subgroup_check(point), "a point is outside the subgroup")
    return point


def hash_identity(identity: bytes) -> Point:
    return hash_to_curve.hash_to_G2(identity, IDENTITY_TAG, SHA256)


def compute_pairing(g1_point: Point, g2_point: Point) -> bytes:
    """Returns the 576 bytes of the protocol's e(g1_point, g2_point)."""
    # py-ecc runs the Miller loop over |x| and raises to (p^12 - 1) / r.
    miller_value = bls.pairing(g2_point, g1_point, final_exponentiate=False)
    value = bls.final_exponentiate(miller_value).inv() ** 3
    # py-ecc's basis is 1, w, ..., w^11, with u = w^6 - 1.
    coefficients = [int(coefficient) for coefficient in value.coeffs]
    return b"".join(
        (part % bls.field_modulus).to_bytes(48, "big")
        for low, high in zip(coefficients[:6], coefficients[6:], strict=True)
        for part in (low + high, high)
    )


def is_signature_valid(keys: list[bytes], message: bytes, signature: bytes) -> bool:
    """Verifies the aggregate `signature` in G1 of all `keys` on one `message`."""
    aggregate_key = reduce(bls.add, map(decode_point, keys))
    point = hash_to_curve.hash_to_G1(message, SIGNATURE_TAG, SHA256)
    expected = compute_pairing(point, aggregate_key)
    return compute_pairing(decode_point(signature), bls.G2) == expected

"""The share lists and the check of a slice, and the records that its plaintexts decode to."""

from dataclasses import dataclass

from py_ecc import optimized_bls12_381 as bls
from py_ecc.bls.g2_primitives import G1_to_pubkey

from ..encoding import Reader, encode_integer, hash_labeled, require
from .dkg import KeySet
from .group import (
    KEY_COUNT,
    EqualityProof,
    Point,
    Row,
    combine_points,
    compute_lagrange_coefficients,
    decode,
    derive_weights,
    encode_matrix,
    read_matrix,
    read_point,
    subtract_points,
)

COFACTOR_MULTIPLIER = 0xD201000000010001


@dataclass(frozen=True)
class Slice:
    context: bytes
    key_set: KeySet
    rows: list[Row]

    def decrypt(self, share_lists: list[bytes]) -> list[Row]:
        """Verifies exactly `threshold` share lists, and returns the plaintext points."""
        lists = [decode(data, self.read_share_list) for data in share_lists]
        servers = [server for server, _ in lists]
        coefficients = compute_lagrange_coefficients(servers, self.key_set.threshold)
        return [
            [
                subtract_points(
                    point,
                    combine_points(coefficients, (s[index][key] for _, s in lists)),
                )
                for key, point in enumerate(row[1:])
            ]
            for index, row in enumerate(self.rows)
        ]

    def read_share_list(self, reader: Reader) -> tuple[int, list[Row]]:
        start = reader.offset
        server, shares = self.key_set.read_server(reader), read_matrix(reader)
        require(len(shares) == len(self.rows), "a share list has a wrong row count")
        content = reader.get_bytes_since(start)
        label = "qcf-v1-mixing-shares"
        seed = hash_labeled(label, self.context, self.key_set.digest, content)
        key = self.combine_verification_keys(seed, server)
        EqualityProof.read(reader).verify(seed, key, *self.combine_rows(seed, shares))
        return server, shares

    def verify_check(
        self, plaintexts: list[Row], check_shares: list[bytes]
    ) -> tuple[bytes, bytes]:
        """Verifies the check shares, and returns the slice's statement and seed."""
        digest = hash_labeled("qcf-v1-mixing-plaintexts", encode_matrix(plaintexts))
        label = "qcf-v1-mixing-check"
        seed = hash_labeled(label, self.context, self.key_set.digest, digest)
        masks = [
            list(map(subtract_points, row[1:], plaintext))
            for row, plaintext in zip(self.rows, plaintexts, strict=True)
        ]
        base, mask = self.combine_rows(seed, masks)

        def read_check_share(reader: Reader) -> tuple[int, Point]:
            server, point = self.key_set.read_server(reader), read_point(reader)
            index = encode_integer(server, 2)
            message = hash_labeled("qcf-v1-mixing-check-share", seed, base, mask, index)
            key = self.combine_verification_keys(seed, server)
            EqualityProof.read(reader).verify(message, key, base, point)
            return server, point

        shares = [decode(data, read_check_share) for data in check_shares]
        servers = [server for server, _ in shares]
        coefficients = compute_lagrange_coefficients(servers, self.key_set.threshold)
        require(
            combine_points(coefficients, (point for _, point in shares)) == mask,
            "the check shares do not prove the plaintexts",
        )
        return self.context + digest + base + mask, seed

    def combine_verification_keys(self, seed: bytes, server: int) -> Point:
        keys = self.key_set.verification_keys[server]
        return combine_points(derive_weights(seed, KEY_COUNT), keys)

    def combine_rows(self, seed: bytes, entries: list[Row]) -> tuple[Point, Point]:
        """Returns the weighted sums of the rows' column 0, and of all `entries`."""
        weights = derive_weights(seed, KEY_COUNT + len(self.rows))
        key_weights, row_weights = weights[:KEY_COUNT], weights[KEY_COUNT:]
        sums = (combine_points(key_weights, entry) for entry in entries)
        base = combine_points(row_weights, (row[0] for row in self.rows))
        return base, combine_points(row_weights, sums)


def decode_plaintext(points: Row) -> bytes:
    return b"".join(point[1:31] for point in points)


def decode_uniform_point(data: bytes) -> bytes:
    """Returns the compressed U that the 48 bytes of `data` decode to."""
    modulus = bls.field_modulus
    sign, x = divmod(int.from_bytes(data, "big"), 2**383)
    x %= modulus
    while True:
        square = (x**3 + 4) % modulus
        y = pow(square, (modulus + 1) // 4, modulus)
        if x != 0 and y * y % modulus == square:
            break
        x = (x + 1) % modulus
    if (y > (modulus - 1) // 2) != sign:
        y = modulus - y
    point = bls.multiply((bls.FQ(x), bls.FQ(y), bls.FQ.one()), COFACTOR_MULTIPLIER)
    return G1_to_pubkey(bls.G1 if bls.is_inf(point) else point)


def decode_record(plaintext: bytes, log_count: int) -> dict[str, object]:
    return {
        "mailbox": int.from_bytes(plaintext[:6], "little") % log_count,
        "point": decode_uniform_point(plaintext[6:54]).hex(),
        "ciphertext": plaintext[54:314].hex(),
        "tag": plaintext[314:].hex(),
    }

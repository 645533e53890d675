"""Fails if a Rust dependency cannot be used under a permissive licence."""

import json
import subprocess
import sys

from license_expression import AND, OR, LicenseExpression, Licensing

PERMISSIVE_LICENSES = {
    "0BSD",
    "Apache-2.0",
    "Apache-2.0 WITH LLVM-exception",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "MIT-0",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
}
# Crate name prefixes that may use another licence. MPL-2.0 covers only UniFFI's own files.
EXCEPTIONS = {"uniffi": "MPL-2.0"}


def is_satisfied(expression: LicenseExpression, allowed: set[str]) -> bool:
    if isinstance(expression, AND):
        return all(is_satisfied(operand, allowed) for operand in expression.args)
    if isinstance(expression, OR):
        return any(is_satisfied(operand, allowed) for operand in expression.args)
    return str(expression) in allowed


def is_allowed(crate_name: str, spdx_expression: str | None) -> bool:
    if not spdx_expression:
        return False
    exceptions = {
        name for prefix, name in EXCEPTIONS.items() if crate_name.startswith(prefix)
    }
    # Older manifests write OR as a slash.
    expression = Licensing().parse(spdx_expression.replace("/", " OR "))
    return is_satisfied(expression, PERMISSIVE_LICENSES | exceptions)


def main() -> int:
    command = ["cargo", "metadata", "--locked", "--all-features", "--format-version=1"]
    packages = json.loads(subprocess.check_output(command))["packages"]
    violations = [p for p in packages if not is_allowed(p["name"], p["license"])]
    for package in violations:
        print(f"{package['name']} {package['version']}: {package['license']}")
    print(f"{len(packages)} crates, {len(violations)} without an allowed licence")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

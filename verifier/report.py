"""The JSON output and the exit code of the verifier's commands."""

import json
from collections.abc import Callable

from .encoding import VerificationError


def print_report(create_report: Callable[[], dict[str, object]], file_kind: str) -> int:
    """Prints the report, or the cause of its failure, and returns the exit code."""
    try:
        print(json.dumps(create_report()))
        return 0
    except KeyError as error:
        cause = f"the {file_kind} lacks the field {error}"
    except (VerificationError, OSError, OverflowError, TypeError, ValueError) as error:
        cause = str(error)
    print(json.dumps({"valid": False, "error": cause}))
    return 1

"""The exceptions of the client."""

import json


class TrafmatError(Exception):
    """A failed request. `status` and `code` are None unless the server refused it."""

    status: int | None = None
    code: str | None = None


class InvalidArgumentError(TrafmatError):
    """A parameter is malformed or exceeds a limit."""


class AccessError(TrafmatError):
    """The token is missing or invalid, or its credential lacks the role or feed."""


class NotSealedError(TrafmatError):
    """A selected window is not sealed yet."""


class ExpiredError(TrafmatError):
    """Retention has deleted a selected window."""


class UnavailableError(TrafmatError):
    """No node answered within retry_timeout. The request may still have taken effect."""

    retry_after: float = 0
    """The Retry-After of the last response, in seconds."""


class BatchRefusedError(TrafmatError):
    """The batch does not continue the feed's log, or repeats one that retention has deleted."""

    next_sequence: int
    """Where the log ends."""


_ERROR_TYPES = {
    400: InvalidArgumentError,
    401: AccessError,
    403: AccessError,
    409: BatchRefusedError,
    410: ExpiredError,
    413: InvalidArgumentError,
    429: UnavailableError,
    502: UnavailableError,
    503: UnavailableError,
    504: UnavailableError,
}


def parse_error_response(status: int, body: bytes) -> TrafmatError:
    """Returns the exception for a response, which may come from a proxy and have any body."""
    try:
        document = json.loads(body)
        code, message = document["error"], f"{document['error']}: {document['message']}"
    except (ValueError, LookupError, TypeError):
        document, code, message = {}, None, f"unexpected response with HTTP status={status}"
    error_type = NotSealedError if code == "not_sealed" else _ERROR_TYPES.get(status, TrafmatError)
    if code == "expired" and "next_sequence" in document:
        error_type = BatchRefusedError
    error = error_type(message)
    error.status, error.code = status, code
    if isinstance(error, BatchRefusedError):
        error.next_sequence = document.get("next_sequence")
    return error

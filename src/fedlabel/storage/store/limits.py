"""Request limits, checked by every store so that in-process runs fail where etcd would."""

from collections.abc import Mapping, Sized

from fedlabel.errors import InvalidInputError
from fedlabel.storage.store.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS


def check_operation_count(operations: Sized) -> None:
    if len(operations) > MAX_TRANSACTION_OPERATIONS:
        raise InvalidInputError(
            f"a store transaction has {len(operations)} operations; "
            f"the limit is {MAX_TRANSACTION_OPERATIONS}"
        )


def check_transaction(expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> None:
    check_operation_count(expected)
    check_operation_count(writes)
    byte_count = sum(len(key.encode()) for key in (*expected, *writes))
    byte_count += sum(len(value) for value in writes.values() if value)
    if byte_count > MAX_TRANSACTION_BYTES:
        raise InvalidInputError(
            f"a store transaction has {byte_count} bytes; the limit is {MAX_TRANSACTION_BYTES}"
        )

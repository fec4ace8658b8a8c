"""A replacement of `bodies._write_body` that gained nothing. See journal/ingestion-speed.md."""

import asyncio
import os
from pathlib import Path

from aiohttp import web

from fedlabel.services.web.bodies import _MAX_PAUSE_SECONDS, _iterate_chunks, _translate_os_error
from fedlabel.services.web.concurrency import PriorityGate, discard_result

_WRITE_BYTES = 4 << 20


def _append_chunks(path: Path, chunks: list[bytes]) -> None:
    """Fails if `path` has been unlinked."""
    with path.open("r+b") as file:
        file.seek(0, os.SEEK_END)
        file.writelines(chunks)


async def _write_body(request: web.Request, max_bytes: int, path: Path, gate: PriorityGate) -> None:
    """Receive each part of the body while a thread writes the previous one."""
    loop = asyncio.get_running_loop()
    write: asyncio.Future[None] = loop.create_future()
    write.set_result(None)
    chunks, pending_bytes = [], 0
    try:
        with _translate_os_error():
            async for chunk in _iterate_chunks(request, max_bytes):
                chunks.append(chunk)
                pending_bytes += len(chunk)
                if pending_bytes >= _WRITE_BYTES:
                    await write
                    write = loop.run_in_executor(None, _append_chunks, path, chunks)
                    chunks, pending_bytes = [], 0
                await gate.wait_until_idle(_MAX_PAUSE_SECONDS)
            await write
            await asyncio.to_thread(_append_chunks, path, chunks)
    except Exception:
        await asyncio.to_thread(path.unlink)
        raise
    finally:
        write.add_done_callback(discard_result)

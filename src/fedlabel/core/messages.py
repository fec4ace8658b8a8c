"""Every message between the coordinator and a site. A site sends only a `SiteMessage`.

Apart from answers to calls, the traffic is constant: the coordinator sends a `Ping` at fixed
intervals, the site echoes it, and the coordinator confirms the latest model version.
"""

import functools
import hashlib
from typing import Literal, Protocol

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.core.entries import Entry, Opening
from fedlabel.core.refusals import Refusal
from fedlabel.core.state import PublicState

PROTOCOL_VERSION = 4

Status = Literal["ok", "behind", "restored", "unavailable", "failed"] | Refusal


class Versions(msgspec.Struct, frozen=True):
    software: str
    protocol: int
    learner: int


FIRST_VERSIONS = Versions("0.1.0", protocol=1, learner=1)
"""Of a party whose messages have no versions."""


class Reply(msgspec.Struct, frozen=True):
    """A site's answer to a request. `fedlabel.core.replies` seals and signs it."""

    status: Status
    next_index: int
    """The length of the site's copy of the public log."""
    time: int
    """The site's clock when the request arrived."""
    vector: np.ndarray = np.zeros(0, np.uint64)
    """Masked and noised. The plan alone determines its length."""
    signature: bytes = b""
    """Over `time`, `vector`, `restore_id` and the request's context."""
    versions: Versions | None = None
    restore_id: bytes = b""
    """Random bytes that a restored site repeats until it has taken part in a round."""
    receipt: bytes = b""
    """A MAC of `next_index` and `time` for the site itself, which later proves a lost entry."""
    replica_digest: bytes = b""
    """From a restored site: the digest of the public state at which its ledger replica ends."""
    replica_entry_count: int = 0
    """The number of log entries that this replica covers."""
    missing_versions: tuple[int, ...] = ()
    """The newest model versions that the site skipped by a restore or a suspension."""
    model: bytes = b""
    """The encoded lineage and classifier that a `VersionTransfer` asks for, if they exist."""


class SignedReply(msgspec.Struct, frozen=True, omit_defaults=True):
    """What other members need of a `Reply` to verify it. Its size is independent of the vector."""

    next_index: int
    time: int
    vector_digest: bytes = b""
    restore_id: bytes = b""
    receipt: bytes = b""
    signature: bytes = b""


class Proposal(msgspec.Struct, frozen=True, dict=True):
    """An encoded entry and the proof of its sum and time. Every member gets the same bytes."""

    data: bytes
    replies: dict[str, SignedReply] = {}
    """Of all members, to the previous step or the prepare phase. A long sum has only receipts."""
    vectors: dict[str, np.ndarray] = {}
    """Those of `replies`, unless the sum is long."""
    endorsements: dict[str, SignedReply] = {}
    """For a long sum: the verifiers' replies to a `VerifyRequest`."""

    @functools.cached_property
    def entry(self) -> Entry:
        return codec.decode(self.data, Entry)

    @functools.cached_property
    def digest(self) -> bytes:
        """The hash chain, the masks and the signatures are bound to these stored bytes."""
        return hashlib.sha256(self.data).digest()

    def remove_proof(self) -> "Proposal":
        proposal = Proposal(self.data)
        vars(proposal).update(vars(self))
        return proposal


class StepRequest(msgspec.Struct, frozen=True, tag="step"):
    """Asks for the site's masked vector for the step that `proposal` plans."""

    versions: Versions
    proposal: Proposal

    @property
    def proposals(self) -> list[Proposal]:
        return [self.proposal]

    @property
    def opening(self) -> Opening | None:
        return self.proposal.entry.opening


class VerifyRequest(msgspec.Struct, frozen=True, tag="verify"):
    """Asks a verifier to add the replies to the step at `head_digest`, and to sign their sum."""

    versions: Versions
    head_digest: bytes
    replies: dict[str, SignedReply]
    vectors: dict[str, np.ndarray]

    @property
    def proposals(self) -> list[Proposal]:
        return []

    @property
    def opening(self) -> None:
        return None


class Snapshot(msgspec.Struct, frozen=True):
    """For a site that joins, resumes, was restored or was upgraded."""

    state: PublicState
    replies: dict[str, Reply]
    """Of other members to the same request. Each signs the digest of its own state."""
    first_site_version: int = 0
    """For a restored site: the first model version that includes it. No member signs it."""


class VersionTransfer(msgspec.Struct, frozen=True):
    """Asks for a published model version, or delivers another member's reply with it."""

    version: int
    source: Reply | None = None


class SyncRequest(msgspec.Struct, frozen=True, tag="sync"):
    """Brings a site to the head of the log, between rounds. Its reply has no vector."""

    versions: Versions
    head_digest: bytes
    proposals: list[Proposal] = []
    opening: Opening | None = None
    """In the prepare phase: the round that the site is asked to accept."""
    snapshot: Snapshot | None = None
    restore_id: bytes = b""
    """That of another site, to which the reply attests the head of the log."""
    transfer: VersionTransfer | None = None
    """If set, the request does not concern the log."""


Request = StepRequest | VerifyRequest | SyncRequest


class SiteLink(Protocol):
    async def call(self, site_name: str, request: Request) -> Reply:
        """Deliver `request` to a server of the site, or raise `UnavailableError`."""


class Call(msgspec.Struct, frozen=True, tag="call"):
    call_id: int
    request: Request


class Answer(msgspec.Struct, frozen=True, tag="answer"):
    call_id: int
    reply: Reply


class Ping(msgspec.Struct, frozen=True, tag="ping"):
    sequence: int
    is_paused: bool
    """Whether scheduled rounds are paused, for display at the site."""
    stalled_sites: dict[str, str] = {}
    """The sites whose failure blocks the running round, with the reason for each."""


class Pong(msgspec.Struct, frozen=True, tag="pong"):
    sequence: int


class VersionConfirmation(msgspec.Struct, frozen=True, tag="version"):
    """The latest version, read from the alliance store after pong `sequence` had arrived."""

    sequence: int
    version: int | None


CoordinatorMessage = Call | Ping | VersionConfirmation
SiteMessage = Answer | Pong

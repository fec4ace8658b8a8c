"""A whole alliance in one event loop: the cluster's protocol code on in-memory stores and pools."""

import functools
import hashlib

from fedlabel.core.federation import Federation
from fedlabel.core.masks import MaskingKey
from fedlabel.core.messages import Reply, Request, SiteLink
from fedlabel.core.noise import NoiseSource
from fedlabel.errors import UnavailableError
from fedlabel.services.coordinator.driver import RoundDriver
from fedlabel.services.coordinator.rounds import RoundRegistry, RoundSummary
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.rounds.entry_records import SiteIdentity
from fedlabel.services.site.rounds.participant import Participant
from fedlabel.services.web.concurrency import run_inline
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.simulation.seeded_noise import SeededNoise

COORDINATOR_NAME = "coordinator"


@functools.cache
def derive_masking_key(site_name: str) -> MaskingKey:
    """Return the reproducible, and therefore not secret, key of an in-process site."""
    return MaskingKey.from_bytes(hashlib.sha256(site_name.encode()).digest())


class InProcessSite:
    def __init__(self, name: str, alliance: "InProcessAlliance") -> None:
        self.name = name
        self.store = MemoryStore()
        self.pool = MemoryPool(alliance.federation.feature_count)
        self.queue = LabelingQueue(self.store)
        self.models = ModelRegistry(self.store)
        self.clock_offset_seconds = 0.0
        self.is_running = True
        self.federation: Federation | None = None
        """The site's own federation file, if it differs from the alliance's."""
        seed = int.from_bytes(hashlib.sha256(f"{alliance.seed}/{name}".encode()).digest()[:8])
        self._noise = alliance.create_noise(seed)
        self._alliance = alliance
        self.participant = self.create_participant()

    def get_federation(self) -> Federation:
        return self.federation or self._alliance.federation

    def create_participant(self, store: Store | None = None) -> Participant:
        """Return a new replica, which reaches the site's store through `store` if given."""
        alliance = self._alliance
        # All sites share the sampling secret, so that a unit is sampled alike at any of them.
        key, secret = derive_masking_key(self.name), f"sampling/{alliance.seed}".encode()
        return Participant(
            SiteIdentity(self.name, lambda _: key, self._noise, secret, is_simulation=True),
            self.get_federation,
            store or self.store,
            self.pool,
            lambda: alliance.time + self.clock_offset_seconds,
            run_inline,
        )


class InProcessAlliance:
    """The members of `federation` must have the keys of `derive_masking_key`.

    Callers may assign `federation` and `time`. Reply delays in `federation` take real time.
    """

    def __init__(self, federation: Federation, time: float, seed: int = 0) -> None:
        self.federation = federation
        self.time = time
        self.seed = seed
        self.sites = {name: InProcessSite(name, self) for name in federation.site_names}
        self.store = MemoryStore()
        self.rounds = RoundRegistry(self.store)
        self.driver = self.create_driver()

    def create_noise(self, seed: int) -> NoiseSource:
        return SeededNoise(seed)

    def create_driver(self, link: SiteLink | None = None) -> RoundDriver:
        """Return a new coordinator replica. Assign it to `driver` to simulate a restart."""
        return RoundDriver(
            lambda: self.federation, self.store, link or self, clock=lambda: self.time
        )

    async def call(self, site_name: str, request: Request) -> Reply:
        """Implement `SiteLink`."""
        if not (site := self.sites[site_name]).is_running:
            raise UnavailableError(f"the servers of site {site_name!r} are stopped")
        return await site.participant.handle(request)

    async def set_time(self, time: float) -> None:
        """Unlike assigning `time`, this lets the sites observe a new admission period at once."""
        self.time = time
        for site in self.sites.values():
            if site.is_running:
                await site.participant.record_admission()

    async def run_round(self, is_scheduled: bool = True) -> RoundSummary:
        """Run a round at `time`, and then the sites' compaction and expiry."""
        tick = int(self.time // self.federation.timing.round_seconds)
        started = await self.rounds.start_round(tick if is_scheduled else None)
        await self.driver.run_round()
        for site in self.sites.values():
            if site.is_running:
                await site.participant.follow_log()
        return await self.rounds.get_round(started.round_index)

"""The components of a site server that its endpoints use."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from fedlabel.core.federation import Federation
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.erasure import Eraser
from fedlabel.services.site.evaluation.quality import QualityMonitor
from fedlabel.services.site.extractor_pin import ExtractorPin
from fedlabel.services.site.labels.guards import DEPARTURE_KEY, REGRESSION_KEY, REGRESSION_MESSAGE
from fedlabel.services.site.pending_classes import check_class_indexes, guard_label
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.rollback import GuardedStore
from fedlabel.services.site.rounds.participant import Participant
from fedlabel.services.site.rounds.uplink import Uplink
from fedlabel.services.site.upload_process import UploadProcess
from fedlabel.services.web.documents import Schedule, describe_schedule
from fedlabel.services.web.outlook import Outlook, describe_outlook
from fedlabel.services.worker.client.pool_client import WorkerPool
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import EtcdStore
from fedlabel.storage.tables.feature_order import FeatureOrder


@dataclass(frozen=True)
class SiteServices:
    config: NodeConfig
    get_federation: Callable[[], Federation]
    clock: Clock
    store: GuardedStore
    pool: WorkerPool
    participant: Participant
    queue: LabelingQueue
    models: ModelRegistry
    uplink: Uplink
    uploads: UploadProcess
    monitor: QualityMonitor
    eraser: Eraser
    model_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Limits operators' fits and searches to one core of this replica."""

    async def check_readiness(self, store: EtcdStore) -> None:
        """Raise unless this replica can accept uploads and labels, and complete a round."""
        await store.check_quota()
        if await store.get(REGRESSION_KEY):
            raise ConflictError(REGRESSION_MESSAGE)
        self.uplink.check_links()
        pool = await self.pool.get_status()
        if pool.unavailable_shard_count:
            raise UnavailableError(
                f"{pool.unavailable_shard_count} of {pool.shard_count} shards have no complete "
                "replica on a running worker"
            )

    async def release_frames(self) -> None:
        """Drop every cached frame that this replica could send to the store again."""
        await self.participant.release_frames()
        await self.queue.release_frames()

    async def list_label_classes(self) -> tuple[str, ...]:
        """Return the names of stored class indexes. A copied file has passed no `install` here."""
        federation = self.get_federation()
        await check_class_indexes(self.store, self.participant.log.state.public, federation)
        return federation.classes

    async def list_model_classes(self) -> tuple[str, ...]:
        """A site that has left may lack the federation file with its last version's classes."""
        logged = (await self.participant.log.refresh()).public.federation
        classes = await self.list_label_classes()
        return classes + (logged.classes[len(classes) :] if logged else ())

    async def guard_label(self, federation: Federation, label: int | None) -> None:
        """Call it before the current request stores class indexes up to `label`."""
        await guard_label(self.store, self.participant.log.state.public, federation, label)

    def get_schedule(self) -> Schedule:
        state, is_paused = self.participant.log.state.public, self.uplink.are_rounds_paused
        return describe_schedule(self.get_federation(), state, is_paused, self.clock())

    def is_connected(self) -> bool:
        has_link = any(self.uplink.get_link_states().values())
        return has_link and self.uplink.is_alliance_store_available()

    async def has_departed(self) -> bool:
        """Return whether this site is suspended or removed, and past its last label cutoff."""
        is_active = self.participant.name in self.get_federation().select_active().site_names
        return not is_active and await self.store.get(DEPARTURE_KEY) is not None

    async def get_outlook(self) -> Outlook:
        if await self.has_departed():
            condition = "while this site is suspended or has left the alliance."
            return Outlook(f"No new frames come {condition}", f"No new model comes {condition}")
        stalls = self.uplink.get_stalled_sites()
        if not self.is_connected():
            stalls = {"a connection between this site and the coordinators": "unreachable"}
        state, schedule = self.participant.log.state.public, self.get_schedule()
        return await describe_outlook(state, self.get_federation(), schedule, stalls, self.clock())

    def get_feature_order(self) -> FeatureOrder:
        return FeatureOrder(self.get_federation().feature_names, self.config.feature_order_file)

    def get_extractor_pin(self) -> ExtractorPin:
        order_file = self.config.feature_order_file
        shared_file = order_file.with_name("extractor.bin") if order_file else None
        return ExtractorPin(self.get_federation().extractor, shared_file)


class SiteApi:
    """The base of each group of endpoints."""

    def __init__(self, services: SiteServices) -> None:
        self._services = services

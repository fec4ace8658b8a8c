"""The site server process. It holds no state that its store and its workers do not."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from fedlabel.core.messages import Reply, Request
from fedlabel.core.noise import ExactNoise
from fedlabel.errors import InvalidInputError
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.api.claims import ClaimApi
from fedlabel.services.site.api.corrections import CorrectionApi
from fedlabel.services.site.api.defects import DefectApi
from fedlabel.services.site.api.erasures import ErasureApi
from fedlabel.services.site.api.images import ImageApi
from fedlabel.services.site.api.imports import ImportApi
from fedlabel.services.site.api.labels import LabelApi
from fedlabel.services.site.api.models import ModelApi
from fedlabel.services.site.api.predictions import PredictionApi
from fedlabel.services.site.api.quality import QualityApi
from fedlabel.services.site.api.queue import QueueApi
from fedlabel.services.site.api.requests import RequestApi
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.api.similar import SimilarApi
from fedlabel.services.site.api.status import StatusApi
from fedlabel.services.site.api.uploads import UploadApi
from fedlabel.services.site.erasure import Eraser
from fedlabel.services.site.evaluation.quality import QualityMonitor
from fedlabel.services.site.evaluation.schedule import wait_for_round_end
from fedlabel.services.site.held_out_identity import run_registrations
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.rollback import GuardedStore, guard_store
from fedlabel.services.site.rounds.entry_records import SiteIdentity
from fedlabel.services.site.rounds.outbound_log import OutboundLog
from fedlabel.services.site.rounds.participant import Participant, ReplyGuard
from fedlabel.services.site.rounds.prefetch import RoundPrefetcher
from fedlabel.services.site.rounds.uplink import Uplink
from fedlabel.services.site.upload_process import UploadProcess
from fedlabel.services.web.application import create_application, serve_application
from fedlabel.services.web.common_api import CommonApi
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.services.web.events import EventRecorder
from fedlabel.services.web.fencing import FencedStore
from fedlabel.services.web.model_list import ModelListApi
from fedlabel.services.worker.client.pool_client import open_worker_pool
from fedlabel.storage.node.clock import create_clock
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.node.heap import retain_freed_memory
from fedlabel.storage.node.masking_keys import watch_masking_keys
from fedlabel.storage.node.timeline import record_calls
from fedlabel.storage.node.tls import create_api_server_context
from fedlabel.storage.store.etcd import EtcdStore, open_store

_API_CLASSES = (
    QueueApi,
    UploadApi,
    ImportApi,
    LabelApi,
    CorrectionApi,
    ModelApi,
    PredictionApi,
    DefectApi,
    SimilarApi,
    RequestApi,
    StatusApi,
    ClaimApi,
    ImageApi,
    QualityApi,
    ErasureApi,
)
_PAGE_DIRECTORY = Path(__file__).parent / "pages"
_FOLLOW_LOG_SECONDS = 1.0


async def run_site_server(config: NodeConfig) -> None:
    """Serve the site's clients and answer the coordinators, until cancelled."""
    if config.site is None or config.masking_key_file is None:
        raise InvalidInputError(f"{config.config_file} must set site and masking_key_file")
    get_federation, clock = watch_federation(config), create_clock(config.clock_file)
    get_masking_key = watch_masking_keys(config.masking_key_file)
    async with (
        UploadProcess(config, get_federation().feature_count) as uploads,
        open_store(config) as etcd_store,
        guard_store(config, FencedStore(etcd_store)) as store,
        open_worker_pool(config, store, get_federation().feature_count) as pool,
    ):
        retain_freed_memory()
        noise = ExactNoise()
        identity = SiteIdentity(
            config.site, get_masking_key, noise, is_simulation=config.is_local_cluster
        )
        participant = Participant(identity, get_federation, store, pool, clock)
        guards = _create_guards(config, participant, store)
        services = SiteServices(
            config,
            get_federation,
            clock,
            store,
            pool,
            participant,
            LabelingQueue(store),
            ModelRegistry(store),
            Uplink(config, get_federation, partial(participant.handle, guards=guards)),
            uploads,
            QualityMonitor(
                store,
                pool,
                lambda: get_federation().classes,
                lambda: wait_for_round_end(get_federation().timing, clock, participant),
            ),
            Eraser(config, store, pool.eraser, store.event_replicator.erase_units),
        )
        await _serve_site(etcd_store, RoundPrefetcher(participant, pool, noise, clock), services)


def _create_guards(
    config: NodeConfig, participant: Participant, store: GuardedStore
) -> list[ReplyGuard]:
    # One thread keeps the replies in order, and a busy disk off the event loop.
    outbound_log, writer = OutboundLog(config.data_directory), ThreadPoolExecutor(1, "outbound")

    @record_calls("workers")
    async def confirm_record(request: Request, reply: Reply) -> None:
        writes = [store.confirm_log_head(participant.log.revision)] if reply.vector.size else []
        if reply.status == "ok":
            writes.append(store.replicate_ledger(participant.log.state, request.opening))
        await asyncio.gather(*writes)

    @record_calls("disk")
    async def log_reply(request: Request, reply: Reply) -> None:
        await asyncio.wrap_future(writer.submit(outbound_log.append_reply, request, reply))

    return [confirm_record, log_reply]


async def _serve_site(
    etcd_store: EtcdStore, prefetcher: RoundPrefetcher, services: SiteServices
) -> None:
    config, store = services.config, services.store
    check_dependencies = partial(services.check_readiness, etcd_store)
    events = EventRecorder(config, etcd_store, services.get_federation)
    common_api = CommonApi(
        config,
        services.get_federation,
        store,
        events,
        check_dependencies,
        [store.exchange_accounts],
    )
    apis = [*(api_class(services) for api_class in _API_CLASSES), ModelListApi(services.models)]
    application = create_application(config, "fedlabel site", _PAGE_DIRECTORY, common_api, *apis)
    tls_context = create_api_server_context(config.tls)
    async with (
        serve_application(application, config.listen_address, tls_context, refuses_overload=True),
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(common_api.run_maintenance())
        tasks.create_task(services.uplink.maintain_links())
        tasks.create_task(services.pool.run_maintenance(store.verify_watermarks))
        tasks.create_task(store.event_replicator.run_passes())
        tasks.create_task(services.queue.importer.run_recovery())
        tasks.create_task(services.monitor.run_refreshes())
        wait_for_round = services.participant.wait_for_punctual_round
        tasks.create_task(services.eraser.run_erasures(services.release_frames, wait_for_round))
        tasks.create_task(
            run_registrations(store, services.pool, services.monitor.wait_for_round_end)
        )
        tasks.create_task(prefetcher.run_passes())
        follow_log = services.participant.follow_log
        await run_periodically("following the site log", follow_log, _FOLLOW_LOG_SECONDS)

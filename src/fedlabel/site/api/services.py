"""The components of a site server that its endpoints use."""

from collections.abc import Callable
from dataclasses import dataclass

from fedlabel.clock import Clock
from fedlabel.federation import Federation
from fedlabel.node.config import NodeConfig
from fedlabel.protocol.models import ModelRegistry
from fedlabel.site.labeling import LabelingQueue
from fedlabel.site.participant import Participant
from fedlabel.site.rollback import GuardedStore
from fedlabel.site.uplink import Uplink
from fedlabel.site.upload_process import UploadProcess
from fedlabel.tables.feature_order import FeatureOrder
from fedlabel.worker.pool_client import WorkerPool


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

    def get_feature_order(self) -> FeatureOrder:
        return FeatureOrder(self.get_federation().feature_names, self.config.feature_order_file)

"""The proxies really cut the connections that a rule names, and no others."""

import os

import psutil
import pytest

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.faults.network import Network, move_listeners
from fedlabel.tools.faults.proxy import Rule
from tests.support.store import retry_call

pytestmark = pytest.mark.skipif(os.uname().sysname != "Linux", reason="fault runs need Linux")


async def test_a_rule_holds_only_the_traffic_of_its_source(stopped_cluster):
    cluster = stopped_cluster
    move_listeners(cluster)
    network, names = Network(cluster), cluster.find_nodes(Role.ALLIANCE_STORE)
    ports = network.list_ports(names)
    with network.run_proxies():
        cluster.start(names)
        member = psutil.Process(cluster.get_pid(names[0]))
        member_pids = frozenset(process.pid for process in (member, *member.children()))
        async with open_store(cluster.configs[names[0]]) as store:
            with network.apply_rules(Rule(ports, member_pids, holds_requests=True)):
                await retry_call(store.commit, {}, {"key": b"value"})
            own_rule = Rule(ports, frozenset([os.getpid()]), holds_replies=True)
            with network.apply_rules(own_rule), pytest.raises(UnavailableError):
                await store.get("key")
            assert await retry_call(store.get, "key")

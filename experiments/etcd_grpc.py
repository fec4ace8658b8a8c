"""`EtcdStore` over gRPC instead of etcd's JSON gateway: one member, and no failover.

It needs `grpcio`. Yield a `GrpcStore` from `open_store` to use it. See journal/label-latency.md.
"""

import grpc
from google.protobuf import descriptor_pb2, message_factory

from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.etcd import EtcdStore, _KeyValue
from fedlabel.storage.store.gateway import Gateway

# The used fields of etcd's rpc.proto, as NAME:NUMBER:TYPE. An asterisk marks a repeated field.
MESSAGES = {
    "Header": "revision:3:int64",
    "KeyValue": "key:1:bytes mod_revision:3:int64 value:5:bytes",
    "RangeRequest": "key:1:bytes range_end:2:bytes limit:3:int64 revision:4:int64 "
    "count_only:9:bool",
    "RangeResponse": "header:1:Header kvs:2:KeyValue* count:4:int64",
    "Put": "key:1:bytes value:2:bytes lease:3:int64",
    "Delete": "key:1:bytes range_end:2:bytes",
    "Compare": "target:2:int32 key:3:bytes mod_revision:6:int64",
    "Operation": "request_range:1:RangeRequest request_put:2:Put request_delete_range:3:Delete "
    "request_txn:4:TxnRequest",
    "Result": "response_range:1:RangeResponse",
    "TxnRequest": "compare:1:Compare* success:2:Operation* failure:3:Operation*",
    "TxnResponse": "header:1:Header succeeded:2:bool responses:3:Result*",
}


def create_message_classes() -> dict:
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto")
    for message_name, fields in MESSAGES.items():
        message = file.message_type.add(name=message_name)
        for name, number, type_name in (field.split(":") for field in fields.split()):
            field = message.field.add(name=name, number=int(number))
            field.label = field.LABEL_REPEATED if "*" in type_name else field.LABEL_OPTIONAL
            if type_name.islower():
                field.type = getattr(field, f"TYPE_{type_name.upper()}")
            else:
                field.type, field.type_name = field.TYPE_MESSAGE, f".{type_name.rstrip('*')}"
    return message_factory.GetMessages([file])


CLASSES = create_message_classes()
CLASSES["KeyValue"].to_item = _KeyValue.to_item


def convert_request(value: object, name: str = "") -> object:
    if isinstance(value, dict):
        return {key: convert_request(item, key) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(convert_request, value))
    return 2 if name == "target" else int(value) if name == "lease" else value


class GrpcStore(EtcdStore):
    def __init__(self, gateway: Gateway, config: NodeConfig) -> None:
        super().__init__(gateway)
        address, pem = config.store_members[0].client_address, config.tls.identity_file.read_bytes()
        credentials = grpc.ssl_channel_credentials(config.tls.ca_file.read_bytes(), pem, pem)
        self._channel = grpc.aio.secure_channel(
            f"{address.host}:{address.port}", credentials, [("grpc.enable_http_proxy", 0)]
        )

    async def _call(self, method: str, request: object, response_type: type) -> object:
        message = CLASSES[f"{method.title()}Request"](**convert_request(request))
        send = self._channel.unary_unary(f"/etcdserverpb.KV/{method.title()}")
        return CLASSES[f"{method.title()}Response"].FromString(
            await send(message.SerializeToString())
        )

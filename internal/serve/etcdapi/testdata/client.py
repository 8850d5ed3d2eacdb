"""Uses a node through gRPC's C core, whose HTTP/2 shares no code with Go's."""
import os
import sys
from collections.abc import Callable

import etcd3
import grpc
from etcd3 import etcdrpc as pb

address = sys.argv[1]
tls = dict(zip(["ca_cert", "cert_key", "cert_cert"], sys.argv[2:]))


def connect(*options: tuple[str, int]) -> etcd3.Etcd3Client:
    options = [("grpc.max_receive_message_length", -1), *options]
    return etcd3.client(*address.split(":"), grpc_options=options, timeout=60, **tls)


def code_of(call: Callable[..., object], *args: object, **options: object) -> grpc.StatusCode | None:
    try:
        call(*args, **options)
    except grpc.RpcError as error:
        return error.code()


etcd = connect(("grpc.keepalive_time_ms", 100), ("grpc.http2.max_pings_without_data", 0))
etcd.put("k", "v")
assert etcd.replace("k", "v", "w") and not etcd.put_if_not_exists("k", "x")
assert etcd.get("k")[0] == b"w"
assert etcd.status().leader and list(etcd.members)

events, cancel = etcd.watch("k", start_revision=etcd.get("k")[1].create_revision)
etcd.put("k", "x")
assert [next(events).value for _ in range(3)] == [b"v", b"w", b"x"]
cancel()

kv, large = etcd.kvstub, os.urandom(1 << 20)
puts = [pb.PutRequest(key=b"large%d" % i, value=large) for i in range(20)]
puts += [pb.PutRequest(key=b"small%d" % i) for i in range(2000)]
for future in [kv.Put.future(put) for put in puts]:
    future.result()
span = pb.RangeRequest(key=b"large", range_end=b"largf")
assert [item.value for item in kv.Range(span).kvs] == [large] * 20

# None of these may cost the connection.
for _ in range(20):
    kv.Range.future(span).cancel()
assert code_of(kv.Range, span, timeout=0.001) == grpc.StatusCode.DEADLINE_EXCEEDED
assert code_of(kv.Put, pb.PutRequest(key=b"k", value=large * 20)) == grpc.StatusCode.RESOURCE_EXHAUSTED
assert code_of(kv.Put, pb.PutRequest(key=b"k", value=bytes(9000)), compression=grpc.Compression.Gzip) == grpc.StatusCode.UNIMPLEMENTED
assert kv.Range(pb.RangeRequest(key=b"k"), metadata=[("token", "x" * 30000)]).count == 1
assert etcd.delete_prefix("small").deleted == 2000

narrow = connect(("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 1024), ("grpc.http2.hpack_table_size.decoder", 0))
assert narrow.get("large0")[0] == narrow.get("large1")[0] == large

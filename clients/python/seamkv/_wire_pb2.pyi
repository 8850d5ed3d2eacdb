from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AddRequest(_message.Message):
    __slots__ = ["amount", "key", "key_bytes", "max", "min", "request_date", "request_id"]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DATE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    amount: int
    key: str
    key_bytes: bytes
    max: int
    min: int
    request_date: int
    request_id: str
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., amount: _Optional[int] = ..., min: _Optional[int] = ..., request_id: _Optional[str] = ..., request_date: _Optional[int] = ..., max: _Optional[int] = ...) -> None: ...

class AddResponse(_message.Message):
    __slots__ = ["timestamp", "total"]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    total: int
    def __init__(self, timestamp: _Optional[int] = ..., total: _Optional[int] = ...) -> None: ...

class AdvanceCursorRequest(_message.Message):
    __slots__ = ["name", "position", "timestamp"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    name: str
    position: str
    timestamp: int
    def __init__(self, name: _Optional[str] = ..., position: _Optional[str] = ..., timestamp: _Optional[int] = ...) -> None: ...

class BatchCommitRequest(_message.Message):
    __slots__ = ["transactions"]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    def __init__(self, transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ...) -> None: ...

class BatchCommitResponse(_message.Message):
    __slots__ = ["outcomes"]
    class Outcome(_message.Message):
        __slots__ = ["committed", "error"]
        COMMITTED_FIELD_NUMBER: _ClassVar[int]
        ERROR_FIELD_NUMBER: _ClassVar[int]
        committed: CommitResponse
        error: Error
        def __init__(self, committed: _Optional[_Union[CommitResponse, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    outcomes: _containers.RepeatedCompositeFieldContainer[BatchCommitResponse.Outcome]
    def __init__(self, outcomes: _Optional[_Iterable[_Union[BatchCommitResponse.Outcome, _Mapping]]] = ...) -> None: ...

class BatchGetRequest(_message.Message):
    __slots__ = ["at", "keys", "keys_bytes"]
    AT_FIELD_NUMBER: _ClassVar[int]
    KEYS_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    at: int
    keys: _containers.RepeatedScalarFieldContainer[str]
    keys_bytes: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, keys: _Optional[_Iterable[str]] = ..., keys_bytes: _Optional[_Iterable[bytes]] = ..., at: _Optional[int] = ...) -> None: ...

class BatchGetResponse(_message.Message):
    __slots__ = ["results", "timestamp"]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[Result]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ..., results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ["archived", "deleted", "item", "previous"]
    ARCHIVED_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    archived: bool
    deleted: bool
    item: Item
    previous: Item
    def __init__(self, item: _Optional[_Union[Item, _Mapping]] = ..., deleted: bool = ..., previous: _Optional[_Union[Item, _Mapping]] = ..., archived: bool = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ["replayed", "results", "succeeded", "timestamp"]
    REPLAYED_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    SUCCEEDED_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    replayed: bool
    results: _containers.RepeatedCompositeFieldContainer[Result]
    succeeded: bool
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ..., succeeded: bool = ..., replayed: bool = ..., results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ...) -> None: ...

class Comparison(_message.Message):
    __slots__ = ["created", "exists", "modified", "relation", "value", "value_bytes", "version"]
    class Relation(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CREATED_FIELD_NUMBER: _ClassVar[int]
    EQUAL: Comparison.Relation
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    GREATER: Comparison.Relation
    LESS: Comparison.Relation
    MODIFIED_FIELD_NUMBER: _ClassVar[int]
    NOT_EQUAL: Comparison.Relation
    RELATION_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    created: int
    exists: bool
    modified: int
    relation: Comparison.Relation
    value: str
    value_bytes: bytes
    version: int
    def __init__(self, relation: _Optional[_Union[Comparison.Relation, str]] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., version: _Optional[int] = ..., created: _Optional[int] = ..., modified: _Optional[int] = ..., exists: bool = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ["commit_time", "key", "key_bytes", "span"]
    COMMIT_TIME_FIELD_NUMBER: _ClassVar[int]
    IS_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    commit_time: Period
    key: str
    key_bytes: bytes
    span: Span
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., span: _Optional[_Union[Span, _Mapping]] = ..., commit_time: _Optional[_Union[Period, _Mapping]] = ..., **kwargs) -> None: ...

class CreateCursorRequest(_message.Message):
    __slots__ = ["as_of", "name", "span", "ttl_seconds"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    TTL_SECONDS_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    name: str
    span: Span
    ttl_seconds: int
    def __init__(self, name: _Optional[str] = ..., span: _Optional[_Union[Span, _Mapping]] = ..., ttl_seconds: _Optional[int] = ..., as_of: _Optional[int] = ...) -> None: ...

class Cursor(_message.Message):
    __slots__ = ["by", "end", "end_bytes", "expires", "name", "new", "position", "start", "start_bytes", "timestamp"]
    BY_FIELD_NUMBER: _ClassVar[int]
    END_BYTES_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NEW_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    START_BYTES_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    by: str
    end: str
    end_bytes: bytes
    expires: int
    name: str
    new: bool
    position: str
    start: str
    start_bytes: bytes
    timestamp: int
    def __init__(self, name: _Optional[str] = ..., start: _Optional[str] = ..., start_bytes: _Optional[bytes] = ..., end: _Optional[str] = ..., end_bytes: _Optional[bytes] = ..., timestamp: _Optional[int] = ..., position: _Optional[str] = ..., expires: _Optional[int] = ..., by: _Optional[str] = ..., new: bool = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ["conditions", "key", "key_bytes", "request_date", "request_id", "return_previous"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DATE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RETURN_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Comparison]
    key: str
    key_bytes: bytes
    request_date: int
    request_id: str
    return_previous: bool
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., conditions: _Optional[_Iterable[_Union[Comparison, _Mapping]]] = ..., return_previous: bool = ..., request_id: _Optional[str] = ..., request_date: _Optional[int] = ...) -> None: ...

class DropCursorRequest(_message.Message):
    __slots__ = ["as_of", "name"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    name: str
    def __init__(self, name: _Optional[str] = ..., as_of: _Optional[int] = ...) -> None: ...

class DropCursorResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class EncodedBatch(_message.Message):
    __slots__ = ["transactions"]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, transactions: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ["index", "message", "reason", "replayed", "timestamp", "total", "wide_total"]
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ABOVE_MAX: Error.Reason
    BELOW_MIN: Error.Reason
    CONDITION_FAILED: Error.Reason
    INDEX_FIELD_NUMBER: _ClassVar[int]
    INVALID: Error.Reason
    KEY_ABSENT: Error.Reason
    KEY_EXISTS: Error.Reason
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NOT_A_COUNTER: Error.Reason
    NOT_FOUND: Error.Reason
    OTHER_CLUSTER: Error.Reason
    OUTCOME_UNKNOWN: Error.Reason
    OVERFLOW: Error.Reason
    OVERLOADED: Error.Reason
    PERMISSION_DENIED: Error.Reason
    READS_TOO_LARGE: Error.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    REFUSED: Error.Reason
    REPLAYED_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FORGOTTEN: Error.Reason
    REQUEST_ID_REUSED: Error.Reason
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_IN_FUTURE: Error.Reason
    TIMESTAMP_TOO_OLD: Error.Reason
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE: Error.Reason
    WIDE_TOTAL_FIELD_NUMBER: _ClassVar[int]
    index: int
    message: str
    reason: Error.Reason
    replayed: bool
    timestamp: int
    total: int
    wide_total: str
    def __init__(self, reason: _Optional[_Union[Error.Reason, str]] = ..., message: _Optional[str] = ..., index: _Optional[int] = ..., total: _Optional[int] = ..., timestamp: _Optional[int] = ..., replayed: bool = ..., wide_total: _Optional[str] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ["at", "key", "key_bytes", "recent"]
    AT_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    RECENT_FIELD_NUMBER: _ClassVar[int]
    at: int
    key: str
    key_bytes: bytes
    recent: bool
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., at: _Optional[int] = ..., recent: bool = ...) -> None: ...

class Item(_message.Message):
    __slots__ = ["created", "key", "key_bytes", "modified", "value", "value_bytes", "version"]
    CREATED_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MODIFIED_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    created: int
    key: str
    key_bytes: bytes
    modified: int
    value: str
    value_bytes: bytes
    version: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., modified: _Optional[int] = ..., created: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class ListCursorsRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ListCursorsResponse(_message.Message):
    __slots__ = ["as_of", "cursors"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    CURSORS_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    cursors: _containers.RepeatedCompositeFieldContainer[Cursor]
    def __init__(self, cursors: _Optional[_Iterable[_Union[Cursor, _Mapping]]] = ..., as_of: _Optional[int] = ...) -> None: ...

class NowRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class NowResponse(_message.Message):
    __slots__ = ["timestamp"]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ["add", "delete", "delete_span", "get", "put", "scan"]
    class Add(_message.Message):
        __slots__ = ["amount", "key", "key_bytes", "max", "min", "must_exist", "return_total", "wide"]
        AMOUNT_FIELD_NUMBER: _ClassVar[int]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        MAX_FIELD_NUMBER: _ClassVar[int]
        MIN_FIELD_NUMBER: _ClassVar[int]
        MUST_EXIST_FIELD_NUMBER: _ClassVar[int]
        RETURN_TOTAL_FIELD_NUMBER: _ClassVar[int]
        WIDE_FIELD_NUMBER: _ClassVar[int]
        amount: int
        key: str
        key_bytes: bytes
        max: int
        min: int
        must_exist: bool
        return_total: bool
        wide: Operation.Wide
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., amount: _Optional[int] = ..., min: _Optional[int] = ..., return_total: bool = ..., must_exist: bool = ..., max: _Optional[int] = ..., wide: _Optional[_Union[Operation.Wide, _Mapping]] = ...) -> None: ...
    class Delete(_message.Message):
        __slots__ = ["key", "key_bytes"]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        key: str
        key_bytes: bytes
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ...) -> None: ...
    class Field(_message.Message):
        __slots__ = ["balance_of", "commit_time", "sequence_of", "text"]
        BALANCE_OF_FIELD_NUMBER: _ClassVar[int]
        COMMIT_TIME_FIELD_NUMBER: _ClassVar[int]
        SEQUENCE_OF_FIELD_NUMBER: _ClassVar[int]
        TEXT_FIELD_NUMBER: _ClassVar[int]
        balance_of: str
        commit_time: bool
        sequence_of: str
        text: str
        def __init__(self, text: _Optional[str] = ..., commit_time: bool = ..., balance_of: _Optional[str] = ..., sequence_of: _Optional[str] = ...) -> None: ...
    class Get(_message.Message):
        __slots__ = ["key", "key_bytes"]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        key: str
        key_bytes: bytes
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ...) -> None: ...
    class Put(_message.Message):
        __slots__ = ["fields", "key", "key_bytes", "key_fields", "value", "value_bytes"]
        FIELDS_FIELD_NUMBER: _ClassVar[int]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELDS_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        fields: _containers.RepeatedCompositeFieldContainer[Operation.Field]
        key: str
        key_bytes: bytes
        key_fields: _containers.RepeatedCompositeFieldContainer[Operation.Field]
        value: str
        value_bytes: bytes
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., fields: _Optional[_Iterable[_Union[Operation.Field, _Mapping]]] = ..., key_fields: _Optional[_Iterable[_Union[Operation.Field, _Mapping]]] = ...) -> None: ...
    class Wide(_message.Message):
        __slots__ = ["amount", "max", "min"]
        AMOUNT_FIELD_NUMBER: _ClassVar[int]
        MAX_FIELD_NUMBER: _ClassVar[int]
        MIN_FIELD_NUMBER: _ClassVar[int]
        amount: str
        max: str
        min: str
        def __init__(self, amount: _Optional[str] = ..., min: _Optional[str] = ..., max: _Optional[str] = ...) -> None: ...
    ADD_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    DELETE_SPAN_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    add: Operation.Add
    delete: Operation.Delete
    delete_span: Span
    get: Operation.Get
    put: Operation.Put
    scan: Span
    def __init__(self, get: _Optional[_Union[Operation.Get, _Mapping]] = ..., put: _Optional[_Union[Operation.Put, _Mapping]] = ..., delete: _Optional[_Union[Operation.Delete, _Mapping]] = ..., add: _Optional[_Union[Operation.Add, _Mapping]] = ..., scan: _Optional[_Union[Span, _Mapping]] = ..., delete_span: _Optional[_Union[Span, _Mapping]] = ...) -> None: ...

class Period(_message.Message):
    __slots__ = ["before", "not_before"]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    NOT_BEFORE_FIELD_NUMBER: _ClassVar[int]
    before: int
    not_before: int
    def __init__(self, before: _Optional[int] = ..., not_before: _Optional[int] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ["conditions", "key", "key_bytes", "request_date", "request_id", "return_previous", "value", "value_bytes"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DATE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RETURN_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Comparison]
    key: str
    key_bytes: bytes
    request_date: int
    request_id: str
    return_previous: bool
    value: str
    value_bytes: bytes
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., conditions: _Optional[_Iterable[_Union[Comparison, _Mapping]]] = ..., return_previous: bool = ..., request_id: _Optional[str] = ..., request_date: _Optional[int] = ...) -> None: ...

class RequestStatusRequest(_message.Message):
    __slots__ = ["key", "key_bytes", "request_date", "request_id", "transaction"]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DATE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    key: str
    key_bytes: bytes
    request_date: int
    request_id: str
    transaction: bool
    def __init__(self, request_id: _Optional[str] = ..., request_date: _Optional[int] = ..., key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., transaction: bool = ...) -> None: ...

class RequestStatusResponse(_message.Message):
    __slots__ = ["state", "timestamp"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ABSENT: RequestStatusResponse.State
    APPLIED: RequestStatusResponse.State
    DECLINED: RequestStatusResponse.State
    PARTIAL: RequestStatusResponse.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN: RequestStatusResponse.State
    state: RequestStatusResponse.State
    timestamp: int
    def __init__(self, state: _Optional[_Union[RequestStatusResponse.State, str]] = ..., timestamp: _Optional[int] = ...) -> None: ...

class Result(_message.Message):
    __slots__ = ["item", "items", "key", "total", "wide_total"]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    WIDE_TOTAL_FIELD_NUMBER: _ClassVar[int]
    item: Item
    items: _containers.RepeatedCompositeFieldContainer[Item]
    key: str
    total: int
    wide_total: str
    def __init__(self, item: _Optional[_Union[Item, _Mapping]] = ..., total: _Optional[int] = ..., items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., key: _Optional[str] = ..., wide_total: _Optional[str] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ["at", "end", "end_bytes", "keys_only", "limit", "page_token", "prefix", "recent", "reverse", "snapshot", "start", "start_bytes", "stop_at_limit"]
    AT_FIELD_NUMBER: _ClassVar[int]
    END_BYTES_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    RECENT_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    START_BYTES_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    STOP_AT_LIMIT_FIELD_NUMBER: _ClassVar[int]
    at: int
    end: str
    end_bytes: bytes
    keys_only: bool
    limit: int
    page_token: str
    prefix: str
    recent: bool
    reverse: bool
    snapshot: bool
    start: str
    start_bytes: bytes
    stop_at_limit: bool
    def __init__(self, start: _Optional[str] = ..., start_bytes: _Optional[bytes] = ..., end: _Optional[str] = ..., end_bytes: _Optional[bytes] = ..., prefix: _Optional[str] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., at: _Optional[int] = ..., recent: bool = ..., snapshot: bool = ..., page_token: _Optional[str] = ..., reverse: bool = ..., stop_at_limit: bool = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ["items", "next_page_token", "timestamp"]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Item]
    next_page_token: str
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ..., items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class Span(_message.Message):
    __slots__ = ["end", "end_bytes", "prefix", "start", "start_bytes"]
    END_BYTES_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_BYTES_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: str
    end_bytes: bytes
    prefix: str
    start: str
    start_bytes: bytes
    def __init__(self, start: _Optional[str] = ..., start_bytes: _Optional[bytes] = ..., end: _Optional[str] = ..., end_bytes: _Optional[bytes] = ..., prefix: _Optional[str] = ...) -> None: ...

class Status(_message.Message):
    __slots__ = ["details"]
    class Detail(_message.Message):
        __slots__ = ["type_url", "value"]
        TYPE_URL_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        type_url: str
        value: bytes
        def __init__(self, type_url: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...
    DETAILS_FIELD_NUMBER: _ClassVar[int]
    details: _containers.RepeatedCompositeFieldContainer[Status.Detail]
    def __init__(self, details: _Optional[_Iterable[_Union[Status.Detail, _Mapping]]] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["balanced", "conditions", "operations", "otherwise", "request_date", "request_id"]
    BALANCED_FIELD_NUMBER: _ClassVar[int]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    OTHERWISE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DATE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    balanced: bool
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    otherwise: _containers.RepeatedCompositeFieldContainer[Operation]
    request_date: int
    request_id: str
    def __init__(self, conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., otherwise: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., request_id: _Optional[str] = ..., request_date: _Optional[int] = ..., balanced: bool = ...) -> None: ...

class TransferRequest(_message.Message):
    __slots__ = ["amount", "max", "min", "must_exist", "request_date", "request_id", "to"]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    FROM_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MUST_EXIST_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DATE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    amount: int
    max: int
    min: int
    must_exist: bool
    request_date: int
    request_id: str
    to: str
    def __init__(self, to: _Optional[str] = ..., amount: _Optional[int] = ..., min: _Optional[int] = ..., request_id: _Optional[str] = ..., request_date: _Optional[int] = ..., must_exist: bool = ..., max: _Optional[int] = ..., **kwargs) -> None: ...

class TransferResponse(_message.Message):
    __slots__ = ["timestamp"]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ["after", "cursor", "end", "end_bytes", "position", "prefix", "return_previous", "start", "start_bytes"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    END_BYTES_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    RETURN_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    START_BYTES_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    after: int
    cursor: str
    end: str
    end_bytes: bytes
    position: str
    prefix: str
    return_previous: bool
    start: str
    start_bytes: bytes
    def __init__(self, start: _Optional[str] = ..., start_bytes: _Optional[bytes] = ..., end: _Optional[str] = ..., end_bytes: _Optional[bytes] = ..., prefix: _Optional[str] = ..., after: _Optional[int] = ..., return_previous: bool = ..., position: _Optional[str] = ..., cursor: _Optional[str] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ["changes", "checkpoint", "position", "span"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    checkpoint: int
    position: str
    span: Span
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., checkpoint: _Optional[int] = ..., position: _Optional[str] = ..., span: _Optional[_Union[Span, _Mapping]] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ["found", "previous", "timestamp"]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    found: bool
    previous: Item
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ..., found: bool = ..., previous: _Optional[_Union[Item, _Mapping]] = ...) -> None: ...

//! The HTTP/2 path of each method.

/// `KV.Range`.
pub const RANGE: &str = "/etcdserverpb.KV/Range";
/// `KV.Put`.
pub const PUT: &str = "/etcdserverpb.KV/Put";
/// `KV.DeleteRange`.
pub const DELETE_RANGE: &str = "/etcdserverpb.KV/DeleteRange";
/// `KV.Txn`.
pub const TXN: &str = "/etcdserverpb.KV/Txn";
/// `KV.Compact`.
pub const COMPACT: &str = "/etcdserverpb.KV/Compact";
/// `Watch.Watch`.
pub const WATCH: &str = "/etcdserverpb.Watch/Watch";
/// `Lease.LeaseGrant`.
pub const LEASE_GRANT: &str = "/etcdserverpb.Lease/LeaseGrant";
/// `Lease.LeaseRevoke`.
pub const LEASE_REVOKE: &str = "/etcdserverpb.Lease/LeaseRevoke";
/// `Lease.LeaseKeepAlive`.
pub const LEASE_KEEP_ALIVE: &str = "/etcdserverpb.Lease/LeaseKeepAlive";
/// `Lease.LeaseTimeToLive`.
pub const LEASE_TIME_TO_LIVE: &str = "/etcdserverpb.Lease/LeaseTimeToLive";
/// `Lease.LeaseLeases`.
pub const LEASE_LEASES: &str = "/etcdserverpb.Lease/LeaseLeases";
/// `Cluster.MemberAdd`.
pub const MEMBER_ADD: &str = "/etcdserverpb.Cluster/MemberAdd";
/// `Cluster.MemberRemove`.
pub const MEMBER_REMOVE: &str = "/etcdserverpb.Cluster/MemberRemove";
/// `Cluster.MemberList`.
pub const MEMBER_LIST: &str = "/etcdserverpb.Cluster/MemberList";
/// `Cluster.MemberPromote`.
pub const MEMBER_PROMOTE: &str = "/etcdserverpb.Cluster/MemberPromote";
/// `Maintenance.Alarm`.
pub const ALARM: &str = "/etcdserverpb.Maintenance/Alarm";
/// `Maintenance.Status`.
pub const STATUS: &str = "/etcdserverpb.Maintenance/Status";
/// `Maintenance.HashKV`.
pub const HASH_KV: &str = "/etcdserverpb.Maintenance/HashKV";
/// `Maintenance.MoveLeader`.
pub const MOVE_LEADER: &str = "/etcdserverpb.Maintenance/MoveLeader";
/// `Maintenance.Defragment`.
pub const DEFRAGMENT: &str = "/etcdserverpb.Maintenance/Defragment";
/// `Auth.Authenticate`.
pub const AUTHENTICATE: &str = "/etcdserverpb.Auth/Authenticate";
/// `Auth.AuthStatus`.
pub const AUTH_STATUS: &str = "/etcdserverpb.Auth/AuthStatus";
/// `Check` of gRPC's standard health service.
pub const HEALTH_CHECK: &str = "/grpc.health.v1.Health/Check";
/// `Watch` of that service.
pub const HEALTH_WATCH: &str = "/grpc.health.v1.Health/Watch";
/// `Lock.Lock`.
pub const LOCK: &str = "/v3lockpb.Lock/Lock";
/// `Lock.Unlock`.
pub const UNLOCK: &str = "/v3lockpb.Lock/Unlock";
/// `Election.Campaign`.
pub const CAMPAIGN: &str = "/v3electionpb.Election/Campaign";
/// `Election.Proclaim`.
pub const PROCLAIM: &str = "/v3electionpb.Election/Proclaim";
/// `Election.Leader`.
pub const LEADER: &str = "/v3electionpb.Election/Leader";
/// `Election.Observe`.
pub const OBSERVE: &str = "/v3electionpb.Election/Observe";
/// `Election.Resign`.
pub const RESIGN: &str = "/v3electionpb.Election/Resign";

//! The HTTP/2 path of each method.

/// `KV.Range`.
pub const RANGE: &str = "/etcdserverpb.KV/Range";
/// `KV.Put`.
pub const PUT: &str = "/etcdserverpb.KV/Put";
/// `KV.DeleteRange`.
pub const DELETE_RANGE: &str = "/etcdserverpb.KV/DeleteRange";
/// `KV.Txn`.
pub const TXN: &str = "/etcdserverpb.KV/Txn";
/// Tidemark's own `KV.Add`.
pub const ADD: &str = "/tidemark.KV/Add";
/// Tidemark's own `KV.Batch`.
pub const BATCH: &str = "/tidemark.KV/Batch";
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
/// `Cluster.MemberUpdate`.
pub const MEMBER_UPDATE: &str = "/etcdserverpb.Cluster/MemberUpdate";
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
/// `Maintenance.Snapshot`.
pub const SNAPSHOT: &str = "/etcdserverpb.Maintenance/Snapshot";
/// `Maintenance.MoveLeader`.
pub const MOVE_LEADER: &str = "/etcdserverpb.Maintenance/MoveLeader";
/// `Maintenance.Defragment`.
pub const DEFRAGMENT: &str = "/etcdserverpb.Maintenance/Defragment";
/// `Auth.Authenticate`.
pub const AUTHENTICATE: &str = "/etcdserverpb.Auth/Authenticate";
/// Tidemark's own form of that. A node that finds no majority goes by the passwords that it has applied.
pub const LOGIN: &str = "/tidemark.Node/Login";
/// `Auth.AuthEnable`.
pub const AUTH_ENABLE: &str = "/etcdserverpb.Auth/AuthEnable";
/// `Auth.AuthDisable`.
pub const AUTH_DISABLE: &str = "/etcdserverpb.Auth/AuthDisable";
/// `Auth.UserAdd`.
pub const USER_ADD: &str = "/etcdserverpb.Auth/UserAdd";
/// `Auth.UserGet`.
pub const USER_GET: &str = "/etcdserverpb.Auth/UserGet";
/// `Auth.UserList`.
pub const USER_LIST: &str = "/etcdserverpb.Auth/UserList";
/// `Auth.UserDelete`.
pub const USER_DELETE: &str = "/etcdserverpb.Auth/UserDelete";
/// `Auth.UserChangePassword`.
pub const USER_CHANGE_PASSWORD: &str = "/etcdserverpb.Auth/UserChangePassword";
/// `Auth.UserGrantRole`.
pub const USER_GRANT_ROLE: &str = "/etcdserverpb.Auth/UserGrantRole";
/// `Auth.UserRevokeRole`.
pub const USER_REVOKE_ROLE: &str = "/etcdserverpb.Auth/UserRevokeRole";
/// `Auth.RoleAdd`.
pub const ROLE_ADD: &str = "/etcdserverpb.Auth/RoleAdd";
/// `Auth.RoleGet`.
pub const ROLE_GET: &str = "/etcdserverpb.Auth/RoleGet";
/// `Auth.RoleList`.
pub const ROLE_LIST: &str = "/etcdserverpb.Auth/RoleList";
/// `Auth.RoleDelete`.
pub const ROLE_DELETE: &str = "/etcdserverpb.Auth/RoleDelete";
/// `Auth.RoleGrantPermission`.
pub const ROLE_GRANT_PERMISSION: &str = "/etcdserverpb.Auth/RoleGrantPermission";
/// `Auth.RoleRevokePermission`.
pub const ROLE_REVOKE_PERMISSION: &str = "/etcdserverpb.Auth/RoleRevokePermission";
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

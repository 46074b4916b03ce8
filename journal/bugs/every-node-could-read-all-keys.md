# Under Kubernetes, every node could read all members' keys

**Found by** the author of the manifest, who documented it.

**How it showed** Each node's container mounted all five secrets. Whoever broke into one could speak for any member, even after that one's removal.

**Cause** The pods of a StatefulSet have one template, which cannot name a secret after its pod.

**Fix** A sidecar without ports mounts the five, and keeps copying its own pod's files to a volume in memory. The node mounts only that.
A `subPath` is never renewed. Five workloads of one pod each would isolate the machines too, but one `kubectl apply` would then restart all five at once.

**Test** `make containers` checks which keys each node's mounts have, also after a renewal. It runs no kubelet.

**Second fix** The five secrets still reached each pod's machine. The sidecar is gone, and each member is a StatefulSet of one pod, whose `OnDelete` updates restart nothing by themselves (`a_pod_names_only_its_own_secret`). Its pod has a new name, and so a new peer address.


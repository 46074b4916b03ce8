# A real Kubernetes control plane on five nodes, on loopback: see testing/kubernetes/README.md.
.PHONY: kubernetes kubernetes-etcd containers

# The directory that has kube-apiserver, kube-scheduler and kube-controller-manager, and for
# `make containers` also kubectl and docker-compose.
KUBERNETES ?= target/kubernetes/bin
KUBERNETES_TRIAL = python3 -B testing/kubernetes/main.py --programs $(KUBERNETES) --out out/$@ $(KUBERNETES_FLAGS)

kubernetes: build $(KUBERNETES)/kube-apiserver
	$(KUBERNETES_TRIAL) --store target/release/tidemark

# The same on the machine's etcd, for its timings.
kubernetes-etcd: $(KUBERNETES)/kube-apiserver
	scripts/setup test
	$(KUBERNETES_TRIAL) --store $$(command -v etcd)

# Checks the compose file and the manifest in deploy/ without a container engine. It needs root.
containers: build $(KUBERNETES)/kube-apiserver
	unshare --mount --net --pid --kill-child --mount-proc \
		python3 -B testing/kubernetes/containers.py target/release/tidemark $(KUBERNETES)

target/kubernetes/bin/kube-apiserver:
	@command -v micromamba >/dev/null || { echo "Install micromamba, or set KUBERNETES to a directory with Kubernetes' server programs." >&2; exit 1; }
	micromamba create -y -p $(CURDIR)/target/kubernetes -c conda-forge 'kubernetes-server=1.34' 'kubernetes-client=1.34' docker-compose

# A real Kubernetes control plane on five nodes, on loopback: see testing/kubernetes/README.md.
.PHONY: kubernetes kubernetes-etcd

# The directory that has kube-apiserver, kube-scheduler and kube-controller-manager.
KUBERNETES ?= target/kubernetes/bin
KUBERNETES_TRIAL = python3 -B testing/kubernetes/main.py --programs $(KUBERNETES) --out out/$@ $(KUBERNETES_FLAGS)

kubernetes: build $(KUBERNETES)/kube-apiserver
	$(KUBERNETES_TRIAL) --store target/release/tidemark

# The same on the machine's etcd, for its timings.
kubernetes-etcd: $(KUBERNETES)/kube-apiserver
	scripts/setup test
	$(KUBERNETES_TRIAL) --store $$(command -v etcd)

target/kubernetes/bin/kube-apiserver:
	@command -v micromamba >/dev/null || { echo "Install micromamba, or set KUBERNETES to a directory with Kubernetes' server programs." >&2; exit 1; }
	micromamba create -y -p $(CURDIR)/target/kubernetes -c conda-forge 'kubernetes-server=1.34'

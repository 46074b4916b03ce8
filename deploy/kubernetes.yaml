# Five nodes in three zones or more, with mutual TLS. Set the image, and the class and size of the volumes.
# "Containers" in docs/operating.md has the commands, and says what has been tested.
# For a new cluster, run `tidemark init` once by hand. It does not belong in a Job.
apiVersion: v1
kind: Namespace
metadata:
  name: tidemark
  labels: {pod-security.kubernetes.io/enforce: restricted}
---
# A disk keeps its id only at its own peer address, so each pod needs a name that outlasts it.
# Clients list those five names. A name for all would be in every certificate, and so in a removed machine's too.
apiVersion: v1
kind: Service
metadata: {name: peers, namespace: tidemark}
spec:
  clusterIP: None
  # The members must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: tidemark}
  ports: [{name: client, port: 2379}, {name: peer, port: 2380}]
---
# A new pod counts as rebooted, and needs three of the others to join in. So only one may be away.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark, namespace: tidemark}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tidemark}}
---
# The HTTP port asks for no certificate, so only the namespace that scrapes it may reach it. Set that name.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: tidemark, namespace: tidemark}
spec:
  podSelector: {matchLabels: {app: tidemark}}
  ingress:
    - ports: [{port: 2379}]
    - ports: [{port: 2380}]
      from: [{podSelector: {matchLabels: {app: tidemark}}}]
    - ports: [{port: 2381}]
      from: [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
---
# One StatefulSet for each member, because all pods of one would get the same secrets, and so would their machines.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: n1, namespace: tidemark}
    spec:
      <<: &set
        replicas: 1
        serviceName: peers
        # Five sets would otherwise replace their pods all at once. Delete one at a time.
        updateStrategy: {type: OnDelete}
        volumeClaimTemplates:
          - metadata: {name: data}
            spec:
              accessModes: [ReadWriteOnce]
              resources: {requests: {storage: 100Gi}}
          # A node remembers its cluster here. Never restore or delete it together with the data.
          - metadata: {name: machine}
            spec:
              accessModes: [ReadWriteOnce]
              resources: {requests: {storage: 1Gi}}
      selector: {matchLabels: {app: tidemark, member: n1}}
      template:
        metadata:
          labels: {app: tidemark, member: n1}
          annotations: &scraped {prometheus.io/scrape: "true", prometheus.io/port: "2381"}
        spec:
          <<: &pod
            # A node hands over and answers its open calls first, and gives up on a hung disk after 45 s.
            terminationGracePeriodSeconds: 60
            automountServiceAccountToken: false
            enableServiceLinks: false
            securityContext:
              runAsNonRoot: true
              runAsUser: 10001
              runAsGroup: 10001
              fsGroup: 10001
              fsGroupChangePolicy: OnRootMismatch
              seccompProfile: {type: RuntimeDefault}
            affinity:
              podAntiAffinity:
                requiredDuringSchedulingIgnoredDuringExecution:
                  - topologyKey: kubernetes.io/hostname
                    labelSelector: {matchLabels: {app: tidemark}}
            # With fewer than three zones, some pods stay pending until you remove minDomains.
            topologySpreadConstraints:
              - topologyKey: topology.kubernetes.io/zone
                minDomains: 3
                maxSkew: 1
                whenUnsatisfiable: DoNotSchedule
                labelSelector: {matchLabels: {app: tidemark}}
            containers:
              - name: tidemark
                image: registry.example/tidemark:0.1
                env:
                  - {name: TIDEMARK_NAME, valueFrom: {fieldRef: {fieldPath: "metadata.labels['member']"}}}
                  - {name: XDG_STATE_HOME, value: /var/lib/tidemark-machine}
                  - {name: PEERS, value: "peers.tidemark.svc:2380"}
                  - {name: TLS, value: /etc/tidemark}
                args:
                  - serve
                  - --initial-cluster=n1=n1-0.$(PEERS),n2=n2-0.$(PEERS),n3=n3-0.$(PEERS),n4=n4-0.$(PEERS),n5=n5-0.$(PEERS)
                  - --listen-client=0.0.0.0:2379
                  - --listen-peer=0.0.0.0:2380
                  - --listen-http=0.0.0.0:2381
                  - --cert-file=$(TLS)/server.pem
                  - --key-file=$(TLS)/server.key
                  - --client-ca-file=$(TLS)/client-ca.pem
                  - --peer-cert-file=$(TLS)/peer.pem
                  - --peer-key-file=$(TLS)/peer.key
                  - --peer-ca-file=$(TLS)/peer-ca.pem
                  - --log-format=json
                ports: [{name: metrics, containerPort: 2381}]
                # The node takes 2 GiB, and the rest is page cache. A limit on CPU would stall its writes.
                resources:
                  requests: {cpu: "4", memory: 4Gi}
                  limits: {memory: 4Gi}
                securityContext:
                  allowPrivilegeEscalation: false
                  readOnlyRootFilesystem: true
                  capabilities: {drop: [ALL]}
                readinessProbe:
                  exec: {command: [curl, --silent, --fail-with-body, --noproxy, "*", "http://127.0.0.1:2381/readyz"]}
                  periodSeconds: 2
                  timeoutSeconds: 2
                # A node whose disk is full opens no port until it has room. Restarting it does no harm.
                livenessProbe:
                  exec: {command: [curl, --silent, --fail-with-body, --noproxy, "*", "http://127.0.0.1:2381/livez"]}
                  timeoutSeconds: 10
                  failureThreshold: 6
                volumeMounts:
                  - {name: data, mountPath: /var/lib/tidemark}
                  - {name: machine, mountPath: /var/lib/tidemark-machine}
                  - {name: runtime, mountPath: /run/tidemark}
                  - {name: tmp, mountPath: /tmp}
                  - {name: tls, mountPath: /etc/tidemark, readOnly: true}
          volumes:
            # This outlasts a restart of the container, but not the pod. Relaxed mode wants a hostPath.
            - &runtime {name: runtime, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
            - &tmp {name: tmp, emptyDir: {}}
            - {name: tls, secret: {secretName: n1, defaultMode: 0440}}
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: n2, namespace: tidemark}
    spec:
      <<: *set
      selector: {matchLabels: {app: tidemark, member: n2}}
      template:
        metadata: {labels: {app: tidemark, member: n2}, annotations: *scraped}
        spec:
          <<: *pod
          volumes: [*runtime, *tmp, {name: tls, secret: {secretName: n2, defaultMode: 0440}}]
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: n3, namespace: tidemark}
    spec:
      <<: *set
      selector: {matchLabels: {app: tidemark, member: n3}}
      template:
        metadata: {labels: {app: tidemark, member: n3}, annotations: *scraped}
        spec:
          <<: *pod
          volumes: [*runtime, *tmp, {name: tls, secret: {secretName: n3, defaultMode: 0440}}]
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: n4, namespace: tidemark}
    spec:
      <<: *set
      selector: {matchLabels: {app: tidemark, member: n4}}
      template:
        metadata: {labels: {app: tidemark, member: n4}, annotations: *scraped}
        spec:
          <<: *pod
          volumes: [*runtime, *tmp, {name: tls, secret: {secretName: n4, defaultMode: 0440}}]
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: n5, namespace: tidemark}
    spec:
      <<: *set
      selector: {matchLabels: {app: tidemark, member: n5}}
      template:
        metadata: {labels: {app: tidemark, member: n5}, annotations: *scraped}
        spec:
          <<: *pod
          volumes: [*runtime, *tmp, {name: tls, secret: {secretName: n5, defaultMode: 0440}}]

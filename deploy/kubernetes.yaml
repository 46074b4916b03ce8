# Five nodes in three zones or more, with mutual TLS. Set both images, and the class and size of the volumes.
# "Containers" in docs/operating.md has the commands, and says what has been tested.
# For a new cluster, run `tidemark init` once by hand. It does not belong in a Job.
apiVersion: v1
kind: Namespace
metadata:
  name: tidemark
  labels: {pod-security.kubernetes.io/enforce: restricted}
---
# Clients connect here, and reach only the nodes that are ready.
apiVersion: v1
kind: Service
metadata: {name: ledger, namespace: tidemark}
spec:
  selector: {app: tidemark}
  ports: [{name: client, port: 2379}]
---
# A disk keeps its id only at its own peer address, so each pod needs a name that outlasts it.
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
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark, namespace: tidemark}
spec:
  # Changing this number does not change the members. See "Members" in docs/operating.md.
  replicas: 5
  serviceName: peers
  # No member becomes ready alone. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: tidemark}}
  template:
    metadata:
      labels: {app: tidemark}
    spec:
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
      # The pods of one StatefulSet have the same volumes, and a subPath would never be renewed. So this
      # sidecar, which opens no port, hands the node its own files. The node sees no other member's key.
      initContainers:
        - name: certificates
          image: registry.example/tidemark:0.1
          restartPolicy: Always
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          command:
            - sh
            - -c
            - |
              trap exit TERM
              while true; do
                for file in /secrets/$POD/*; do
                  own=/etc/tidemark/${file##*/}
                  cmp -s $file $own || { cp -f $file $own.new && mv -f $own.new $own; }
                done
                sleep 2 & wait
              done
          startupProbe:
            exec: {command: [sh, -c, 'diff --brief --exclude="..*" /secrets/$POD /etc/tidemark']}
            periodSeconds: 1
            failureThreshold: 60
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 32Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/tidemark}
            - {name: tls-0, mountPath: /secrets/tidemark-0, readOnly: true}
            - {name: tls-1, mountPath: /secrets/tidemark-1, readOnly: true}
            - {name: tls-2, mountPath: /secrets/tidemark-2, readOnly: true}
            - {name: tls-3, mountPath: /secrets/tidemark-3, readOnly: true}
            - {name: tls-4, mountPath: /secrets/tidemark-4, readOnly: true}
      containers:
        - name: tidemark
          image: registry.example/tidemark:0.1
          env:
            - {name: TIDEMARK_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: PEERS, value: "peers.tidemark.svc:2380"}
            - {name: TLS, value: /etc/tidemark}
          args:
            - serve
            - --initial-cluster=tidemark-0=tidemark-0.$(PEERS),tidemark-1=tidemark-1.$(PEERS),tidemark-2=tidemark-2.$(PEERS),tidemark-3=tidemark-3.$(PEERS),tidemark-4=tidemark-4.$(PEERS)
            - --listen-client=0.0.0.0:2379
            - --listen-peer=0.0.0.0:2380
            # This port asks for no certificate. To scrape it, use 0.0.0.0 and add a NetworkPolicy.
            - --listen-http=127.0.0.1:2381
            - --cert-file=$(TLS)/server.pem
            - --key-file=$(TLS)/server.key
            - --client-ca-file=$(TLS)/client-ca.pem
            - --peer-cert-file=$(TLS)/peer.pem
            - --peer-key-file=$(TLS)/peer.key
            - --peer-ca-file=$(TLS)/peer-ca.pem
            - --log-format=json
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
          # This lets the Service stop sending new connections before the port closes.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: runtime, mountPath: /run/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        # This outlasts a restart of the container, but not the pod. Relaxed mode wants a hostPath.
        - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: tmp, emptyDir: {}}
        - {name: tls, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: tls-0, secret: {secretName: tidemark-0, defaultMode: 0440}}
        - {name: tls-1, secret: {secretName: tidemark-1, defaultMode: 0440}}
        - {name: tls-2, secret: {secretName: tidemark-2, defaultMode: 0440}}
        - {name: tls-3, secret: {secretName: tidemark-3, defaultMode: 0440}}
        - {name: tls-4, secret: {secretName: tidemark-4, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}

# Five nodes on one machine, with mutual TLS. They share that machine's fate, so this is for trials.
# "Containers" in docs/operating.md has the commands, and says what has been tested.
name: tidemark

x-container: &container
  image: tidemark:0.1
  pull_policy: never
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-node: &node
  <<: *container
  depends_on: [runtime]
  # A node hands over and answers its open calls first, and gives up on a hung disk after 45 s.
  stop_grace_period: 60s
  mem_limit: 3g
  ulimits: {nofile: 524288}
  tmpfs: [/tmp]
  healthcheck:
    test: [CMD, curl, --silent, --fail-with-body, --noproxy, "*", "http://127.0.0.1:2381/readyz"]
    interval: 5s

x-settings: &settings
  # A disk keeps its id only at its own peer address, so these are names. IP addresses change.
  TIDEMARK_INITIAL_CLUSTER: n1=n1:2380,n2=n2:2380,n3=n3:2380,n4=n4:2380,n5=n5:2380
  TIDEMARK_LISTEN_CLIENT: 0.0.0.0:2379
  TIDEMARK_LISTEN_PEER: 0.0.0.0:2380
  TIDEMARK_CERT_FILE: /etc/tidemark/server.pem
  TIDEMARK_KEY_FILE: /etc/tidemark/server.key
  TIDEMARK_CLIENT_CA_FILE: /etc/tidemark/client-ca.pem
  TIDEMARK_PEER_CERT_FILE: /etc/tidemark/peer.pem
  TIDEMARK_PEER_KEY_FILE: /etc/tidemark/peer.key
  TIDEMARK_PEER_CA_FILE: /etc/tidemark/peer-ca.pem

# Each node has a loopback address of its own, so that no two certificates share a name.
services:
  n1:
    <<: *node
    environment: {<<: *settings, TIDEMARK_NAME: n1}
    ports: ["127.0.0.1:2379:2379"]
    volumes: ["data1:/var/lib/tidemark", "machine1:/var/lib/tidemark-machine", "run1:/run/tidemark", "../certificates/n1:/etc/tidemark:ro"]
  n2:
    <<: *node
    environment: {<<: *settings, TIDEMARK_NAME: n2}
    ports: ["127.0.0.2:2379:2379"]
    volumes: ["data2:/var/lib/tidemark", "machine2:/var/lib/tidemark-machine", "run2:/run/tidemark", "../certificates/n2:/etc/tidemark:ro"]
  n3:
    <<: *node
    environment: {<<: *settings, TIDEMARK_NAME: n3}
    ports: ["127.0.0.3:2379:2379"]
    volumes: ["data3:/var/lib/tidemark", "machine3:/var/lib/tidemark-machine", "run3:/run/tidemark", "../certificates/n3:/etc/tidemark:ro"]
  n4:
    <<: *node
    environment: {<<: *settings, TIDEMARK_NAME: n4}
    ports: ["127.0.0.4:2379:2379"]
    volumes: ["data4:/var/lib/tidemark", "machine4:/var/lib/tidemark-machine", "run4:/run/tidemark", "../certificates/n4:/etc/tidemark:ro"]
  n5:
    <<: *node
    environment: {<<: *settings, TIDEMARK_NAME: n5}
    ports: ["127.0.0.5:2379:2379"]
    volumes: ["data5:/var/lib/tidemark", "machine5:/var/lib/tidemark-machine", "run5:/run/tidemark", "../certificates/n5:/etc/tidemark:ro"]

  # Docker empties a tmpfs volume when its last user stops, and the node would take that for a
  # reboot. This container keeps the runtime directories mounted while the nodes restart.
  runtime:
    <<: *container
    entrypoint: [sleep, infinity]
    init: true
    network_mode: none
    volumes: ["run1:/run/n1:ro", "run2:/run/n2:ro", "run3:/run/n3:ro", "run4:/run/n4:ro", "run5:/run/n5:ro"]

volumes:
  data1:
  data2:
  data3:
  data4:
  data5:
  # What each node remembers of its cluster if its data is replaced or rolled back.
  machine1:
  machine2:
  machine3:
  machine4:
  machine5:
  run1: &in-memory
    driver_opts: {type: tmpfs, device: tmpfs, o: "size=1m,uid=10001,gid=10001,mode=0700"}
  run2: *in-memory
  run3: *in-memory
  run4: *in-memory
  run5: *in-memory

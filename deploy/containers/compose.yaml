# Three nodes on one machine, without TLS, for development. See docs/containers.md.
name: seam

x-node: &node
  build: ../..
  restart: unless-stopped
  mem_limit: 2g
  stop_grace_period: 30s
  environment:
    SEAM_ENDPOINTS: seam1:7400,seam2:7400,seam3:7400
    SEAM_INSECURE: "1"

services:
  seam1:
    <<: *node
    command: >-
      start --insecure --data /var/lib/seam --sync-counter-dir /run/seam --listen :7400 --http :7401
      --join seam1:7400,seam2:7400,seam3:7400 --set node.memory=1GiB --advertise seam1:7400 --machine seam1
    ports: ["127.0.0.1:7400:7400", "127.0.0.1:7401:7401"]
    volumes: ["data1:/var/lib/seam", "counters:/run/seam"]
  seam2:
    <<: *node
    command: >-
      start --insecure --data /var/lib/seam --sync-counter-dir /run/seam --listen :7400 --http :7401
      --join seam1:7400,seam2:7400,seam3:7400 --set node.memory=1GiB --advertise seam2:7400 --machine seam2
    ports: ["127.0.0.1:7410:7400", "127.0.0.1:7411:7401"]
    volumes: ["data2:/var/lib/seam", "counters:/run/seam"]
  seam3:
    <<: *node
    command: >-
      start --insecure --data /var/lib/seam --sync-counter-dir /run/seam --listen :7400 --http :7401
      --join seam1:7400,seam2:7400,seam3:7400 --set node.memory=1GiB --advertise seam3:7400 --machine seam3
    ports: ["127.0.0.1:7420:7400", "127.0.0.1:7421:7401"]
    volumes: ["data3:/var/lib/seam", "counters:/run/seam"]

volumes:
  data1:
  data2:
  data3:
  # In memory, and mounted for as long as any node runs, so a sync counter outlives its container.
  counters:
    driver_opts: {type: tmpfs, device: tmpfs, o: "uid=7400,gid=7400,mode=0700,size=1m"}

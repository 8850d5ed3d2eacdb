# Three nodes with TLS. It needs your image, and the secret seam-certs. See docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: seam
spec:
  # Gives each pod its name. A node is ready only once it has found its peers, so the names must not wait for that.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: seam}
  ports:
    - {name: seam, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: seam-clients
spec:
  # Leads only to ready nodes, so it is for clients, and never for --join.
  selector: {app.kubernetes.io/name: seam}
  ports:
    - {name: seam, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: seam
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: seam}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: seam
spec:
  serviceName: seam
  replicas: 3
  # No node gets ready alone.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: seam}
  template:
    metadata:
      labels: {app.kubernetes.io/name: seam}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The preStop hook waits for up to an hour, and the stop takes 30 s at most.
      terminationGracePeriodSeconds: 3660
      securityContext:
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: seam}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: seam}
      initContainers:
        # The kubelet makes the host's folder as root's.
        - name: own-counters
          image: seam:dev
          command: [chown, "7400:7400", /run/seam]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: counters, mountPath: /run/seam}
      containers:
        - name: seam
          image: seam:dev
          args:
            - start
            - --data=/var/lib/seam/node
            - --sync-counter-dir=/run/seam
            - --certs=/etc/seam/certs
            - --listen=:7400
            - --http=:7401
            - --advertise=$(POD).seam.$(NAMESPACE).svc:7400
            - --join=seam-0.seam.$(NAMESPACE).svc:7400,seam-1.seam.$(NAMESPACE).svc:7400,seam-2.seam.$(NAMESPACE).svc:7400
            - --cluster=$(CLUSTER)
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            - --set=node.memory=6GiB
            - --log-format=json
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            # Set this to the ID that "seam init" prints.
            - {name: CLUSTER, value: ""}
          ports:
            - {name: seam, containerPort: 7400}
            - {name: https, containerPort: 7401}
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /healthz}
            periodSeconds: 2
            failureThreshold: 900
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            # The node serves on until its ranges can do without it, and the Service has stopped sending it clients.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - seam node may-stop --wait 1h --certs /etc/seam/certs --endpoints "$POD.seam.$NAMESPACE.svc:7400"; sleep 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/seam}
            - {name: counters, mountPath: /run/seam}
            - {name: certs, mountPath: /etc/seam/certs, readOnly: true}
      volumes:
        # In the host's memory, so a pod that is replaced on its machine does not count as rebooted.
        - name: counters
          hostPath: {path: /run/seam, type: DirectoryOrCreate}
        - name: certs
          secret: {secretName: seam-certs, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}

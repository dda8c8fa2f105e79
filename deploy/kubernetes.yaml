# A cluster of nine nodes in three zones. docs/kubernetes.md has the steps, and creates the Secret wqkv-tls.
apiVersion: v1
kind: Service
metadata:
  name: wqkv
  labels: {app.kubernetes.io/name: wqkv}
spec:
  # Gives each pod the name wqkv-N.wqkv, which is its address in the cluster map.
  clusterIP: None
  # A node is not ready before its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: wqkv}
  ports: [{name: api, port: 7400}]
---
apiVersion: v1
kind: Service
metadata:
  # For gRPC and JSON callers. It omits the nodes that are slow or catching up.
  name: wqkv-client
  labels: {app.kubernetes.io/name: wqkv}
spec:
  selector: {app.kubernetes.io/name: wqkv}
  ports: [{name: api, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wqkv
  labels: {app.kubernetes.io/name: wqkv}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: wqkv}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: wqkv
  labels: {app.kubernetes.io/name: wqkv}
data:
  # Settings of `wqkv server`. A change applies at the next restart.
  wqkv.toml: |
    cluster-name = "wqkv"
    data-dir = "/var/lib/wqkv/data"
    runtime-dir = "/run/wqkv"
    listen = ":7400"
    # The default follows the CPUs of the machine, not the pod's share of them.
    capacity = 1
    min-free-disk = "1GiB"
    tls-deny-list = "/etc/wqkv/config/deny-list.txt"
    # tls-grants = "/etc/wqkv/config/grants.toml"
    json = true
  deny-list.txt: |
    # Names of revoked certificates, one per line.
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: wqkv
  labels: {app.kubernetes.io/name: wqkv}
spec:
  serviceName: wqkv
  replicas: 9
  # No node is ready before a quorum runs, so all must start at once. An update still replaces one at a time.
  podManagementPolicy: Parallel
  # Exceeds the probation of 16 s, after which a restarted node has its votes again.
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: wqkv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: wqkv}
    spec:
      automountServiceAccountToken: false
      # Their variables would start with WQKV_, like the settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: wqkv}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: wqkv}
      containers:
        - name: wqkv
          image: wqkv:v0.0.0-dev
          args: [server, --config, /etc/wqkv/config/wqkv.toml]
          env:
            - name: WQKV_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: WQKV_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # As variables, these also apply to the commands of `kubectl exec`.
            - {name: WQKV_TLS_CA, value: /etc/wqkv/tls/ca.crt}
            - {name: WQKV_TLS_CERT, value: /etc/wqkv/tls/node.crt}
            - {name: WQKV_TLS_KEY, value: /etc/wqkv/tls/node.key}
            - {name: WQKV_ENDPOINTS, value: "https://127.0.0.1:7400"}
          ports: [{name: api, containerPort: 7400}]
          # The port is closed while the node replays its log.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle:
            # Lets wqkv-client drop the pod before its port closes.
            preStop: {sleep: {seconds: 5}}
          resources:
            # A CPU limit would stall the node. Its memory-limit is 90% of the container's.
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/wqkv}
            - {name: runtime, mountPath: /run/wqkv}
            - {name: config, mountPath: /etc/wqkv/config, readOnly: true}
            - {name: tls, mountPath: /etc/wqkv/tls, readOnly: true}
      volumes:
        # The flush marker. It outlives a container, and a new pod counts as a reboot.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: config
          configMap: {name: wqkv}
        - name: tls
          secret: {secretName: wqkv-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
        labels: {app.kubernetes.io/name: wqkv}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}

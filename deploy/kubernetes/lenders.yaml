# One lender on each node that has the label farside/lends=true. docs/operating/kubernetes.md has the steps.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: farside-lender
spec:
  selector:
    matchLabels: {app: farside-lender}
  # Each lender moves its copies away before it stops.
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1}
  template:
    metadata:
      labels: {app: farside-lender}
    spec:
      nodeSelector: {farside/lends: "true"}
      # A week. It does not cover `kubectl drain` or an eviction: see the guide.
      # A lender outstays its --stop-timeout only while it may have the last copy of a job's data.
      terminationGracePeriodSeconds: 604800
      automountServiceAccountToken: false
      # These would be variables that begin with FARSIDE_, of which `farside` warns.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: lender
          image: farside
          command:
            - farside
            - lend
            - --capacity=64GiB
            - --listen=$(POD_IP):7400
            - --metrics=$(POD_IP):7401
            # What fails together is the node, and a pod's own name would not show that.
            - --host=$(NODE_NAME)
            - --stop-timeout=10min
            - --log-json
          envFrom:
            - configMapRef: {name: farside}
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # The lender's --rack. From Kubernetes 1.35 on, a pod gets this label from its node, which must have it.
            # - name: FARSIDE_RACK
            #   valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: data, containerPort: 7400}
            - {name: metrics, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
          resources:
            requests: {cpu: 4, memory: 68Gi}
            limits: {memory: 68Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /etc/farside, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: farside, defaultMode: 0440}

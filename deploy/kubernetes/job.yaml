# A job on far memory. docs/operating/kubernetes.md has the steps.
apiVersion: batch/v1
kind: Job
metadata:
  name: nightly
spec:
  # With a podFailurePolicy, a pod on a dead node would not be retried until somebody removes that node.
  backoffLimit: 3
  template:
    spec:
      restartPolicy: Never
      # As a container's first process, the job would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        runAsGroup: 1000
        fsGroup: 1000
        # The group of /dev/userfaultfd on the nodes.
        supplementalGroups: [7400]
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: job
          image: nightly
          # A retry ends the pod before it, and takes its far memory. So give each Job a name of its own here.
          command: [farside, run, --name=nightly, --replaces=nightly, --owner=analytics, --local-memory=auto, --]
          args: [python3, job.py]
          envFrom:
            - configMapRef: {name: farside}
          resources:
            requests: {cpu: 16}
            limits: {memory: 48Gi, farside.internal/userfaultfd: 1}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /etc/farside, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: farside, defaultMode: 0440}

# Offers /dev/userfaultfd to pods, as the resource farside.internal/userfaultfd. A hostPath would need a privileged job.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: farside-userfaultfd
  namespace: kube-system
spec:
  selector:
    matchLabels: {app: farside-userfaultfd}
  template:
    metadata:
      labels: {app: farside-userfaultfd}
    spec:
      automountServiceAccountToken: false
      containers:
        - name: plugin
          image: squat/generic-device-plugin
          args:
            - --domain=farside.internal
            - '--device={"name": "userfaultfd", "groups": [{"count": 100, "paths": [{"path": "/dev/userfaultfd"}]}]}'
          securityContext: {privileged: true}
          volumeMounts:
            - {name: plugins, mountPath: /var/lib/kubelet/device-plugins}
      volumes:
        - name: plugins
          hostPath: {path: /var/lib/kubelet/device-plugins}

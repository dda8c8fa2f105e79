#!/usr/bin/env bash
# Applies deploy/kubernetes.yaml to a temporary control plane with twelve nodes that have no kubelet, and checks where the pods are scheduled.
# Needs etcd, kube-apiserver, kube-controller-manager, kube-scheduler, kubectl and openssl. Usage: check-kubernetes.sh [PORT]
set -euo pipefail
manifest=$(realpath "$(dirname "$0")/../deploy/kubernetes.yaml")
port=${1:-17400}
directory=$(mktemp -d)
cd "$directory"
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$directory"' EXIT

wait_until() {
  for _ in {1..240}; do
    "$@" >last-attempt.log 2>&1 && return
    sleep 0.5
  done
  tail -n 20 ./*.log
  echo "timed out: $*" >&2
  exit 1
}

token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >tokens.csv
openssl genrsa -out accounts.key 2048
etcd --data-dir etcd --listen-client-urls unix://clients:0 --advertise-client-urls unix://clients:0 --listen-peer-urls unix://peers:0 >etcd.log 2>&1 &
kube-apiserver --etcd-servers unix://clients:0 --bind-address 127.0.0.1 --secure-port "$port" --cert-dir certs \
  --advertise-address 127.0.0.1 --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 --token-auth-file tokens.csv \
  --service-account-key-file accounts.key --service-account-signing-key-file accounts.key --service-account-issuer wqkv \
  --disable-admission-plugins TaintNodesByCondition --feature-gates PodTopologyLabelsAdmission=true >apiserver.log 2>&1 &
export KUBECONFIG=$directory/kubeconfig KUBECACHEDIR=$directory/cache
{
  kubectl config set-cluster local --server "https://127.0.0.1:$port" --certificate-authority certs/apiserver.crt
  kubectl config set-credentials admin --token "$token"
  kubectl config set-context local --cluster local --user admin --namespace wqkv
  kubectl config use-context local
} >/dev/null
wait_until kubectl get --raw /readyz
kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false \
  --controllers statefulset,serviceaccount,disruption,persistentvolume-binder,endpointslice >controllers.log 2>&1 &
kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false >scheduler.log 2>&1 &

# The first zone has most nodes, so an even spread is no accident.
index=0
for zone in a a a a a a b b b c c c; do
  index=$((index + 1))
  cat <<EOF
---
apiVersion: v1
kind: Node
metadata: {name: machine-$index, labels: {kubernetes.io/hostname: machine-$index, topology.kubernetes.io/zone: $zone}}
status: {allocatable: {cpu: "8", memory: 32Gi, pods: "10"}}
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: volume-$index}
spec: {capacity: {storage: 100Gi}, accessModes: [ReadWriteOnce], nfs: {server: unused, path: /}}
EOF
done | kubectl create -f - >/dev/null

kubectl create namespace wqkv
kubectl label namespace wqkv pod-security.kubernetes.io/enforce=restricted pod-security.kubernetes.io/warn=restricted
kubectl apply --validate=strict --warnings-as-errors -f "$manifest"

has_output() { [ "$("${@:2}")" = "$1" ]; }
list_zones() { kubectl get pods -o jsonpath='{range .items[*]}{.metadata.labels.topology\.kubernetes\.io/zone}{"\n"}{end}' | sort | tr -d '\n'; }
count_machines() { kubectl get pods -o jsonpath='{range .items[*]}{.spec.nodeName}{"\n"}{end}' | sort -u | grep -c machine; }
wait_until has_output 9 count_machines
wait_until has_output aaabbbccc list_zones
wait_until has_output 8 kubectl get poddisruptionbudget wqkv -o jsonpath='{.status.desiredHealthy}'
echo "The manifest is valid under the restricted Pod Security Standard. Nine pods are on nine machines, three in each zone, and have its label."

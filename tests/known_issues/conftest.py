from system.test_etcd_loss import site  # noqa: F401
from system.test_rotated_files import cluster, directory  # noqa: F401

"""A store member: the installation and supervision of etcd."""

"""A Cinder volume driver for Paddock."""

FROM base
USER root
RUN apt-get update \
 && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends python3-ipykernel python3-matplotlib python3-numpy python3-pandas \
 && rm -rf /var/lib/apt/lists/*
COPY server.py /opt/interpreter/
USER user

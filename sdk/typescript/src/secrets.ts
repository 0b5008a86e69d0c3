import { Connection, newId } from "./connection.js";
import { checkOptions, refuse } from "./options.js";
import { connectionIn, found } from "./templates.js";

/** A secret without its value, which no call returns. */
export interface SecretInfo {
  name: string;
  hosts: string[];
  version: number;
  updatedAt: Date;
}

export interface SecretOptions {
  connection?: Connection;
}

export interface SetSecretOptions extends SecretOptions {
  /** All the hosts to which a rule may send it. With none, a secret that exists keeps its own. */
  hosts?: string[];
}

interface Described {
  name: string;
  hosts?: string[];
  version: number;
  updated: string;
}

function info({ name, hosts = [], version, updated }: Described): SecretInfo {
  return { name, hosts, version, updatedAt: new Date(updated) };
}

/** The calls on a tenant's secrets, which egress nodes add to HTTPS requests. A sandbox's `inject` rules name one as ${NAME}. */
export const Secret = {
  /** Stores a value, or replaces it. */
  async set(name: string, value: string, options: SetSecretOptions = {}): Promise<SecretInfo> {
    checkOptions(options, { connection: "object", hosts: "object" });
    if (typeof value !== "string") refuse("give the value as a string");
    const { connection = new Connection(), hosts } = options;
    return info(await connection.call<Described>("SecretService/SetSecret", { secret: name, value, hosts, requestId: newId() }));
  },

  /** Describes all, in the order of their names. */
  async list(options: SecretOptions = {}): Promise<SecretInfo[]> {
    const { secrets = [] } = await connectionIn(options).call<{ secrets?: Described[] }>("SecretService/ListSecrets", {});
    return secrets.map(info);
  },

  /** Removes one, and tells whether there was any. The requests that need it are then refused. */
  async delete(name: string, options: SecretOptions = {}): Promise<boolean> {
    return found(connectionIn(options).call("SecretService/RemoveSecret", { secret: name, requestId: newId() }));
  },
};

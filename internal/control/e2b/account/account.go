// Package account has the scripts that give an actor's files what E2B's packages expect of a sandbox. Root runs them with `sh -e`.
package account

const (
	// User is as whom calls act that name none, and Home its home.
	User, Home = "user", "/home/user"
	// Marker is in the environment of a sandbox's commands.
	Marker = "E2B_SANDBOX=true"
)

// Add makes the account that its argument names, unless there is one.
const Add = `if ! grep -qs "^$1:" /etc/passwd; then
	id=1000
	while grep -qs "^[^:]*:[^:]*:$id:" /etc/passwd /etc/group; do id=$((id + 1)); done
	echo "$1:x:$id:" >>/etc/group
	echo "$1:x:$id:$id::/home/$1:/bin/bash" >>/etc/passwd
	mkdir -p "/home/$1"
	chown "$id:$id" "/home/$1"
	(umask 227; echo "$1:*:::::::" >>/etc/shadow)
	added=yes
fi`

// Furnish makes the default user, unless there is one, and lets it use sudo. It also keeps PATH in login shells.
const Furnish = "added=; set -- user\n" + Add + `
[ -z "$added" ] || { mkdir -p /etc/sudoers.d; (umask 227; echo 'user ALL=(ALL:ALL) NOPASSWD: ALL' >/etc/sudoers.d/user); }
[ -d /home/user ] || { mkdir -p /home/user; chown "user:$(id -g user)" /home/user; }
` + keepPath

// keepPath undoes what /etc/profile does to PATH, as the packages start each command in a login shell. The profile's own directories come last.
const keepPath = `[ -f /etc/profile.d/00-stet-path.sh ] || { mkdir -p /etc/profile.d; echo '# Puts back the PATH that a command of the sandbox was given.
if [ -n "${BASH-}" ] && [ -n "${E2B_SANDBOX-}" ] && [ -r /proc/$$/environ ]; then
	while IFS= read -rd "" stet_given; do
		case $stet_given in PATH=*) break ;; esac
	done </proc/$$/environ
	if [ -n "$stet_given" ]; then
		stet_rest=$PATH: PATH=${stet_given#PATH=}
		while [ -n "$stet_rest" ]; do
			case :$PATH: in *:"${stet_rest%%:*}":*) ;; *) PATH=$PATH:${stet_rest%%:*} ;; esac
			stet_rest=${stet_rest#*:}
		done
	fi
	unset stet_given stet_rest
fi' >/etc/profile.d/00-stet-path.sh; }`

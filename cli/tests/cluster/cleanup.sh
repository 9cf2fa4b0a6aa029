# Reads the names of folders until its input closes. Then ends whatever still holds that pipe, and removes them.
pipe=$(stat -L -c %i /proc/$$/fd/0)
folders=$(cat)
exec </dev/null

descendants() { find /proc/[0-9]*/fd -maxdepth 1 -lname "pipe:\[$pipe\]" | cut -d / -f 3 | sort -u; }

# Some, such as the hosts in containers, have more to undo, and need a moment for it.
[ -z "$(descendants)" ] || sleep 3
for _ in 1 2 3 4 5; do
    pids=$(descendants)
    [ -n "$pids" ] || break
    kill -KILL $pids
    sleep 1
done
echo "$folders" | xargs -d '\n' rm -rf --one-file-system --
